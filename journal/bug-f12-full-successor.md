# F12: A slow disk drives producers to nodes that refuse them (open)

**How it showed.** 270 producers ran on nodes that admit 210 clients each. One disk turned slow, and 34 producers got no acknowledgment from then on.

**Cause.** A leader hint and Metadata name the new leader, whether or not it has room for another connection.

**Fix.** Not yet tried. A node could say in its heartbeat that it is nearly full of clients, and then be passed over as a successor and in hints.

**Test.** `FullSuccessorIT`, which is expected to fail.

**Cost.** None so far.
