# BU24: A short page of a listing hides an object

**Found by** the simulator, at seed 53 of `--restores --transactions`.

**How it showed.** A restore took a point of the last cut for missing, used a later one, and tore a transaction.

**Cause.** `Bucket.has` read one page of the names that are like the wanted one. Up to sixteen are, and a bucket may give fewer. The simulator's gives seven. No real store was seen to do so.

**Fix.** It reads on until it has passed the name.

**Cost.** A second listing for a missing name that would be its folder's last.

**Test.** `BucketTest`.
