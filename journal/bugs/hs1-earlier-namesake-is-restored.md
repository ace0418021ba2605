# HS1: A restore takes an earlier stream of that name

**Found by** a model, by reading, and then shown in the simulator.

**How it showed.** A stream with uploads off was deleted. Another of its name was made and deleted, and a full disk took that one's replicas. `stream restore` then brought back the earlier stream.

**Cause.** `DeletedStream` looks in the bucket only if no hidden stream has the name.

**Why it is not fixed.** No fix has been tried. To look in the bucket first would make each restore depend on it, and a hidden stream's restore is promised without the bucket. The metadata would have to note that a later namesake has lost its replicas.

**Test.** `DeletedStreamTest.theLastOfItsNameIsRestoredThoughOnlyAnEarlierOneIsStillListed` is expected to fail.
