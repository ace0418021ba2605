# LE18: One dead partition has connected clients' wills published

**Found by** a tester, a model, on 0.4.0.

**How it showed.** 600 sessions repeated a SUBSCRIBE, and up to 11 of 160 bystanders were declared offline.

**Cause.** Searches for retained messages waited for the partition long after their askers had asked again. They took all of their keeper's places, and it then refused renewals.

**Fix.** A search ends with its asker's timeout, searches get half of the places, and a renewal needs none.

**Cost.** None.

**Test.** `MqttOutageTest.searchesThatWaitForAPartitionHoldUpNeitherOtherSearchesNorOtherSessions`.
