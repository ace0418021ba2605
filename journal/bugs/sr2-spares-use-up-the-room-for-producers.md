# SR2: One slow disk makes every stream refuse new producers

**Found by** a model that tested 0.6.0.

**How it showed.** A slow node's spares all went to its rack mate, whose producers went from 37% of its room to 74%. That is over one user's share, so all 12 streams refused new producers.

**Cause.** A spare asked for room as a repair does, and its producers then counted against the shares.

**Fix.** A spare joins only if its producers fit in the free room. They then count against the heap, which holds up to twice the room, and against no share. Where the heap holds no more than the room, it joins only if that has nobody refused.
The node tells a spare by its own assignment, so a leader of 0.6.0 gets the same answer.

To admit spares only up to half of the room, where no share is enforced, would have been simpler. But at 37% it would have left two thirds of the slow node's partitions without one.

**Test.** `ProducerRoomTest.spareTakesOnlyFreeRoomAndHasNoProducerRefused`.

**Cost.** A partition whose producers fit on no free node gets no spare, and the status names the node that lacks room.

**Left.** F5 stays open. A rebuild that is held to the room leaves its partition a replica short for a day or more, and a node that is exactly full refuses new producers just as one that is over.
