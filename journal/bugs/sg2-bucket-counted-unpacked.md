# SG2: What only the bucket has was counted at its unpacked size

**Found by** a tester, a model, on 0.6.0.

**How it showed.** A stream's size could be many times what it took on the disks and in the bucket together.

**Cause.** An object is described before it is packed, so the index knew only unpacked sizes.

**Fix.** The description now also has how much packing has saved so far, which the upload fills in as it writes the head. Sizes subtract that. `retention.bytes` still counts unpacked bytes, so nothing expires at another time.
The field is ignorable. Objects that 0.6.0 has uploaded still count unpacked, until they expire.

**Test.** `TieringTest.whatOnlyTheBucketHasIsReportedAtItsPackedSize`.

**Cost.** A few bytes for each object in the index.
