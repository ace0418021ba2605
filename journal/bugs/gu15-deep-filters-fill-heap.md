# GU15: Filters of 30,000 levels kill a node

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A user with no rights sent one SUBSCRIBE of 64 KB on each of 300 connections, and the node ran out of heap.

**Cause.** A filter was split into 1.4 MB of strings, in no budget, before its levels were counted.

**Fix.** A filter is split only far enough to show that it is too deep. What a waiting SUBSCRIBE holds is charged to its connection.

**Cost.** None.

**Test.** `MqttAnswersTest.aDeepFilterIsRefusedWithoutBeingSplitIntoAllItsLevels`.
