# A deleted stream stays in Raft until its grace ends

## The problem

Up to 0.5.0 a deletion ended each Raft group first, and saved its last messages afterwards. Replicas that no longer counted held a second election through the bucket (`FinalPoint`, `LastEntry`).
Commits for the stream went into the bucket as objects, nodes remembered deletions in memory and in a note, and MQTT suspended its deliveries. Each fix rebuilt another piece of Raft,
and seven losses were left: [TV2](bugs/tv2-lone-replica-drops-its-tail.md), [UH1](bugs/uh1-outage-forgets-deletion.md), [TH5](bugs/th5-final-point-lacks-saved.md), [TH1](bugs/th1-restore-tears-transaction.md),
[TM3](bugs/tm3-restore-drops-unacknowledged.md), [UH2](bugs/uh2-removed-node-has-only-copy.md) and [TV6](bugs/tv6-unnoticed-hole-is-not-mended.md).

## The design

| state | is in | comes back |
|---|---|---|
| hidden | the metadata, its replicas and the bucket | exactly, by one change of the metadata |
| dropped, because room was short | the bucket | from its last restore points, with a warning |
| erased, by an operator or at the end of the grace | nothing. A mark stays until its folders are empty. | never |

- **Hidden by default.** `Metadata.topic`, `topics` and `topicOf` leave a hidden topic out, and the few callers that need it ask by other methods. Its partitions have placements and are not gone, which the layers above already knew from recoveries. So markers, moves, offsets and cursors needed almost nothing.
- **The controller lets streams go, in its own delta** (`HiddenStreams`). So no command to expire or drop can come late. `GraceWatch` tells it the time in service, and whether the bucket has each partition's sealed point.
- **The seal** stops a later leader whose metadata is stale, and lets a point prove that it is the last. It is lifted only once the controller has confirmed the metadata, since "not yet deleted" and "restored" look alike.
- **A recovery of the controller pauses the grace** of older deletions. It may have lost a restore, which a merge then brings back.
- **A move asks the leader** whether the bucket is whole before it removes a voter that is up. The leaving replica is still an ordinary follower then, and mends holes as any follower does.

## Options that lost

None of these was built. They lost on paper.

| option | why not |
|---|---|
| Rename the stream to a reserved name | Every list, wildcard and rule would need a filter, and one that was forgotten would leak. |
| No seal, only a flag in the assignment | It is safe once a deletion is done. But a point could not show that nothing follows it, so room could be freed only after a fixed wait. |
| Keep a dropped stream in the metadata, without placements | Sessions and groups would keep their places by one rule. But the metadata can be short of room too, so the path through the bucket would stay as a third state. |
| Say that a dropped stream lacks nothing, if its last point is sealed | If the bucket failed across a restore and a second deletion, the record and the point are both of the first. So the answer always says "may lack". |
| Have a move wait only before the old files are deleted | The old replica would have left Raft, could miss a trim, and would upload deleted records again. |
| Give out a hidden stream's offsets to a consumer that names it | It would save a consumer that starts just then. But a deletion that is done promises that they are gone. A coordinator [confirms its metadata](bugs/vd2-coordinator-denies-restored-offset.md) before it denies them. |

## Wrong guesses

- An exact restore looked free. But the name may have been another stream's meanwhile, as when a producer makes it again on first use, and that stream's readers would pass over new messages. The old restore hid this, since its offsets always jumped. Now they jump only then (`Resumption`).
- A leaving replica first mended holes whenever its assignment said that it was leaving. One that had been cut off then uploaded deleted records. It now hurries only while it has a leader.
- The simulator's transactional clients read "no offset" while their stream was hidden, and began again from step 1. A real consumer that is assigned its partitions by hand can do the same, as it could before. The guide says so.

## Before the bucket is first reached

A stream was at first hidden only once the metadata named the bucket's marker. So a deletion in a new cluster with wrong keys was final, and nothing said so.
To refuse it would have stopped plain use for as long as the bucket failed. But hiding needs nothing of the bucket: the grace is counted in time in service, and a restore is one change of the metadata.
So the controller now hides a stream if its own node was started with `--archive`. A full disk treats it as any stream whose bucket fails. `DeletedStreamTest.itCanBeRestoredThoughTheClusterHadNeverReachedItsBucket` has the story.

## Costs

- Each publish reads two more fields of its replica.
- A hidden stream holds its replicas' memory, its producers and its files for a day. One with no majority keeps the status unavailable and stops cuts, until it is recovered or erased.
- One full disk drops a stream from all its nodes. It waits until [the bucket has it all](bugs/vd1-one-full-disk-drops-a-tail.md). To shrink its replicas instead would need a way to grow them again.
- Sessions keep less for a dropped stream: one offset for each of 256 partitions.
