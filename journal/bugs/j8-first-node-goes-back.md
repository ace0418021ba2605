# J8: A first node that goes back to when it was alone acknowledges astray

**Found by** a model, by reading.

**How it showed.** Its messages are acknowledged, and come back in a returned stream once it meets its peers.

**Cause.** Its disk says that it is the whole cluster.

**Fix.** None is possible. A cluster of one has rebooted, or the first node of three has gone back and is cut off. The disk and the network are the same, and the first must serve. The disk names no peer that it could wait for.

**Test.** `StrayFirstNodeTest.whatTheFirstNodeAcknowledgesAstrayStaysInItsStream` is expected to fail.
