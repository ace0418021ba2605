# SG10: A task for the end of a turn could outlive that turn

**Found by** the author of the fix of [SG9](sg9-large-messages-end-a-full-node.md), by reading. A model that tested that fix showed it on real threads. No node has been seen to suffer from it.

**Cause.** A thread finishes its shards' turns one after another. A task of a later shard could still run a publish on an earlier one, through `tryRunNow`, and so give it a task for the end of a turn that was over.
That task, such as sending the thread's frame, waited for the next turn. If the shard changed threads first, two threads would have used one frame, whose memory is now freed by hand.

**Fix.** While a thread finishes its turn, `tryRunNow` refuses, and the publish goes through the mailbox.

**Test.** `ShardThreadsTest.turnLeavesNoTaskOfAShardThatAnotherRanAtItsVeryEnd`.

**Cost.** Such a publish is copied, and waits for the next turn, which begins at once. The listeners start no request at that point, so it is rare. It was not timed.
