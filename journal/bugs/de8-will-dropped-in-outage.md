# DE8: A will is dropped when its partition is down

**Found by** a tester, a model, on 0.4.0.

**How it showed.** None of 23 devices that came back during an outage had its will published. Another tester found it as RE8.

**Cause.** After 5 s the client was let in, and its will was forgotten.

**Fix.** From level 6 the will moves to a record of its own and stays owed. Only the client's messages on that topic wait for it. At level 5 the client's CONNECT waits.

**Cost.** At level 5, a client cannot return while its will's partition is down.

**Test.** `MqttPresenceTest.willsStayOwedWhileTheirPartitionIsDownAndHoldUpOnlyTheirTopic`.
