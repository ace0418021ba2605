# LE13: Publishers at QoS 2 kill a node

**Found by** a tester, a model, on 0.4.0.

**How it showed.** With two slow disks, 500 devices with 900 KB each exhausted the heap.

**Cause.** A message was in no budget while its session was being saved.

**Fix.** It is charged from its arrival, and let go when its connection ends.

**Cost.** Such publishers wait for memory, as others do.

**Test.** `MqttAnswersTest.aMessageAtQos2CountsAgainstTheBudgetWhileItsSessionIsBeingSaved`.
