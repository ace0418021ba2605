# UD2: A restore by an earlier name loses added partitions

**Found by** a tester, which is a model, after 0.4.0.

**How it showed.** `t` was deleted, restored as `u`, given a partition and a longer retention, and deleted again. `stream restore t` brought it back with the old retention, and without that partition's messages.

**Cause.** The restore was planned from the newest record with that name, which was of the first deletion.

**Fix.** The name only finds the stream's id. The plan is made from the newest record of that id.

**Cost.** A restore lists all of `deleted/`.

**Test.** `DeletedStreamTest.anEarlierNameBringsItBackAsItWasLast`.
