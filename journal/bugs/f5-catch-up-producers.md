# F5: A node that catches up runs out of heap

**Found by** the outside audit.

**How it showed.** While a node was down, 5,000 producers wrote to each of 1,000 partitions in turn. The node then died at every start, even
with an empty folder, holding 16 times the producers that it had room for.

**Cause.** The bound is for a node at one moment, but entries in each log enforce it. Catch-up replays all logs in step, so peaks that were
far apart in time add up.

**Fix.** Producers now [come and go a day apart](w1-forgotten-producers.md) at the fastest, but a log holds many days, and older logs hold the
old churn. So behind each probe a leader sends the offset below which its committed entries have forgotten producers (`ForgottenProducers`).
A follower that is short of room then remembers no producer until it gets to that offset. It ends with the same producers, and cannot lead before it has the entries.
A recovery calls that off.

While a node is away it cannot say that it is full, so its peers share out the room that it last had.

**Test.** `ProducerRoomTest.nodeThatCatchesUpDoesNotHoldAtOnceWhatCameAndWent` and `nodeThatIsAwayIsNotGivenMoreThanItCanRemember`,
and `PartitionStateTest.followerThatForgetsAhead…`.

**Cost.** One small message with wire version 3. A node can still be over its bound by what it replays in a fraction of a second.

## A relative: replicas that move bring their producers

**How it showed.** Three partitions were moved to one node, which then held twice the producers that it had room for. With several times too many it would run out of heap.

**Fix.** Before a leader adds a newcomer, it asks that node to set room aside for the partition's producers (`MovingProducers`). The node decides, so moves from many leaders cannot add up.
It holds the room until the newcomer votes, or is deleted.

**Test.** `ProducerRoomTest.replicasThatMoveToANodeBringNoMoreProducersThanItHasRoomFor`, and the three after it.

**Cost.** A request with wire version 4, before each move of a partition that has producers. A move, and so a drain, waits for as long as there is no room.
Repairs have eight turns on each node beside those of other moves.

## A relative: repairs and recoveries pass the heap

Found by: the author of the fix above, which left them out.

**How it showed.** A repair could take a node to twice its room, whether or not its heap held that. A recovery did not ask, nor did a node that came back with an empty disk, perhaps with less memory.

**Fix.** Every newcomer asks. One that its partition lacks may still take the node to twice its room, but no further than the heap holds beside the replicas and groups (`maxProducersForRepairs`).
To wait costs that partition a replica, where a node that runs out of heap at every start is lost to all of them.
A tester of this fix found that moves which keep such a waiting replica cannot end, and took all the turns, so that not even a drain of its node began. They now queue on that node alone (`nodeThatCameBackWithTooLittleMemoryCanBeDrained`).
The next tester saw 30 moves at once with racks, since a step could take other turns than the whole move had asked for. A step now asks for its own.
A third found that the drain then hung where two nodes share a rack, since all the best-spread steps kept the full node. A step that is spread no worse than its partition now will do, or than its target, as a fourth found for the last node of a rack.
Up to 16 moves can run on a node beside a full one, and more in a repair. A move that keeps a replica which waits for room still hangs until there is room.

**Test.** `ProducerRoomTest.repairKeepsANodeWithinItsHeap` and `recoveryKeepsANodeWithinItsHeap`, whose nodes' heaps hold just the room, and `nodeThatComesBackEmptyAndWithLessMemoryStaysWithinItsRoom`.
`repairMayTakeANodeBeyondItsRoom` has a heap that holds more. `MemorySharesTest.stateAndEveryBudgetFitInTheHeap` shows that the new bound fits, where twice the room did not.

**Cost.** Such a replica joins about 0.2 s later if its partition has producers. While no node has the heap for it, the partition stays short of a replica, and a lone survivor takes no messages. The status names the node.
A node that keeps its disk and is given less memory still loads all that it had, and a node of a release before wire version 4 is not asked.

**Still open.** A repair, a recovery or a replaced disk may still take a node to twice its room, though no longer beyond its heap. `repairKeepsANodeWithinItsRoom` and `recoveryKeepsANodeWithinItsRoom` show it, and are marked as expected to fail.
That is kept by choice. Producers may fill the room of every node, and none is forgotten for a day. Held to the room, such a cluster could not rebuild a dead node's replicas, and a lone survivor would take no messages,
though the heaps could hold them. The first of those tests and `repairMayTakeANodeBeyondItsRoom` ask for opposite things. Holding repairs to the room was tried, and undone: both expected failures then passed, but that test failed. A node over its room has less heap for clients, and refuses new producers.

A second look, for 0.7.0, changed nothing. In both tests every node that could take the replica is short of room, so no placement passes them. A node that is held to its room refuses new producers too, so waiting would cost a replica and spare no client.
Asking for a node with room first would help only where there is one, and would delay every other repair. The heap's bound on repairs now also leaves what [other rooms](../one-account-for-state.md) may come to hold.

## A relative: the answer about room comes too late

Found by: a tester of the fix above, by reading.

**How it showed.** In the simulator, a replica never moved to a node whose open links had slowed to a round trip of over 500 ms. A replaced disk asks in the same way, but did not show it:
no new link opens at a round trip of 400 ms, with or without producers, and at 350 ms the node caught up.

**Fix.** The leader waits 5 s for the answer, not 500 ms.

**Test.** `ProducerRoomTest.roomIsGrantedOverASlowLink`.

**Cost.** A request that gets no answer on a link that stays up is repeated that much later.

## A relative: moves that wait for room hold up those that would make it

**Found by** a tester of the fix above, which caused it.

**How it showed.** One of four nearly full nodes was drained, and the drain waited for room. A fifth node was added and got no replica, the drain never ended, and the status said `healthy`.

**Cause.** A move that waited kept one of the eight turns on each of its nodes.

**Fix.** A node that has refused a move in the last 3 s says so in its gossip, and the status is degraded and names it. Moves to such a node queue on it alone, in turns of their own.
After a minute of that, a replica that must leave its node goes to another, as it does when its new node's disk has stalled. Moves that only even out the load, or were asked for by hand, go on waiting.

**Test.** `ProducerRoomTest.drainThatWaitsForRoomEndsOnceANodeIsAdded`, `drainGoesToAnotherNodeIfItsFirstChoiceStaysFull`, and `WaitingMovesTest`.

**Cost.** An ignorable field in a node's health. A node can be the source of eight more moves for each node that is short of room.

## A relative: a drain hangs while moves are queued for a full node

**Found by** a tester of the fix above.

**How it showed.** Two small nodes were added to four large ones, and filled up. One of the two was drained, and kept seven replicas for good, although the large nodes were half empty.

**Cause.** A plan passes over a partition that is moving, and leaves it to the plan that follows when all planned moves have begun. Those queued for the other full node never began.

**Fix.** The controller also plans again when a move ends and leaves a replica on a node that is out of service.

**Test.** `ProducerRoomTest.drainEndsWhileOtherMovesAreQueuedForAFullNode`.

**Cost.** At most one more plan for each such move, and they are 3 s apart. Moves that only wait cause none.

## A relative: a drain hangs if only the nodes that a partition is leaving have room

**Found by** the same tester.

**How it showed.** As above, but a large node was drained. It kept six replicas, of partitions that had been on their way to both small nodes.

**Cause.** Each time such a move was aimed elsewhere, it kept its old slots as leaving ones, and a node with a leaving slot could not be the substitute. The newcomer of the earlier aim also no longer counted as new.

**Fix.** A partition with a replica on a node that is out of service gives up a slot on a stalled node for an older one that it was leaving.

**Test.** `ProducerRoomTest.drainEndsIfOnlyNodesThatAPartitionIsLeavingHaveRoom`.

**Cost.** Until the next plan, such a partition may be spread over fewer racks than it could be.

## A relative: a follower that forgot ahead differs from the others

**How it showed.** By reading, and then in tests. Such a follower keeps too many producers if it restarts midway through a log from before level 3, and too few if a recovery gives up
the entries that it was told of. If one leader then told a producer to begin again and the next still remembered it, a new message was called a duplicate.

**Fix.** What is forgotten cannot be brought back, so the replicas agree on a producer at the moment when that matters. A leader that has ever forgotten anybody commits
`ForgetProducer` before it says that it does not know a producer. Until then replicas may differ, but only in producers that any of them was free to forget.

**Test.** `ForgottenProducerTest.itsNewMessageIsNotCalledADuplicateByAReplicaThatHadKeptIt`, and `PartitionStateTest`.

**Cost.** One small entry for each such answer. It needs feature level 4.

## A relative: repairs that wait for a small node never end

Found by: a tester of the fixes above, in the simulator.

**How it showed.** A node died while moves waited for a small, full node. In 4 runs of 13 some of its replicas were never rebuilt, though a large node had room.

**Cause.** The newcomer of a move that had been replaced no longer counted as new, so it got no substitute. No plan followed when a node that was stalled already held up another repair.
And a partition never went back to a node that it had given up later than its present one, even once that node had room.

**Fix.** A slot is new if it is younger than all the replicas that the partition began with. The nodes that it has given up take turns as substitutes.
While a node is stalled and a repair is left, the controller plans again every minute.

**Test.** `ProducerRoomTest.repairEndsThoughMovesWaitForASmallNode` and `drainGoesBackToANodeThatItHadGivenUpOnceThatHasRoom`. Of 40 random repairs and drains beside small nodes all ended, the slowest in 220 s.

**Cost.** While no node has room, each replica that must leave its node is aimed at another once a minute, which is a change of the metadata.

## A relative: a node's old copy of a partition keeps that partition out

Found by: a search of seeds, 9200880 of `--crowds`.

**How it showed.** A drain never ended. A node with room for 28 producers refused a replica with 11, because it held 22, all in its own stale copy of the same partition. To call off a move halfway does the same.

**Fix.** A node sets aside only what the replica has beyond its own copy.

**Test.** `ProducerRoomTest.producersThatANodeStillHasOfAPartitionDoNotKeepThatPartitionOut`.

**Cost.** None.

## Why a rebuild still takes more than the free room

A spare is held to the free room, since the partition has its three replicas without it. A rebuild is the third copy. Held to the room, it leaves saved messages on two disks until producers are forgotten, which takes a day or more, and a lone survivor takes no messages at all.
That would trade a refusal of new producers for a possible loss. The node would refuse them anyway once it was full. So nothing was changed, and the two tests stay expected failures.

What could still be gained is to prefer a node that has the room. The controller would have to know each node's free room and each partition's producers, and it knows neither.
