# RC3, QE3: Overlapping long transactions hide a partition's end

**Found by** two models that tested 0.6.0.

**How it showed.** With 45 producers that each committed every 18 s, no request for the end was answered, and a new librdkafka consumer got nothing.

**Cause.** A leader asked a coordinator about a transaction only if the stable offset had stood still for half a second. It never did, so each transaction's lease had run out when it became the oldest.

**Fix.** Every open transaction is asked about every 8 s. While the end is unknown, the oldest is asked about at each sweep. A new leader asks about all.
A window of the 32 oldest would have done for the script, but not for 500 producers, of which a dozen end between two sweeps.

**Test.** `LongTransactionsTest`.

**Cost.** One inquiry for each partition of a transaction, for each 8 s that it stays open.
