# RC4, RC5, QE5, QE12: Reads by key beside open transactions

**Found by** two models that tested 0.6.0.

**How it showed.** `/latest` never completed for a key that two transactional producers wrote in turn (RC4). Behind a large open transaction no key's read completed, and each said `heldBack` (RC5, QE5). A read that was held back did not say so (QE12).

**Cause.** The cursor had no word of the offsets beyond the stable one. Each call took a new end, and scanned from the stable offset again. `heldBack` said in which step the time had run out.

**Fix.** The cursor keeps a `Horizon`: the first call's end, and how far the held offsets have been scanned. The end is renewed only when all partitions are complete, or two could hold each other up by turns.
A scan counts only while the stable offset stays, since it passes over the oldest transaction. It still ends, since the stable offset then comes nearer to a fixed end. `heldBack` needs a message of the key to have been seen.

**Test.** `KeyRoutesTest.aSearchEndsThoughTransactionsOfTheKeyAlwaysOverlap`, `aBacklogBehindAnOpenTransactionHoldsNoOtherKeyBack` and `aCommitBehindAnOpenTransactionIsWaitedFor`.

**Cost.** Two bytes a partition in an unfinished cursor, and about twelve for one that is held back. The field is ignorable, so a node of 0.6.0 takes the cursor, and searches as it did.
