# LE14: QoS 2 waits for a stranger's partition

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A message for a healthy partition failed through every node.

**Cause.** It was numbered under a spare producer, whose last number had to be found in a partition that was down. A new producer likewise had to ask partition 0.

**Fix.** A node's producer keeps to one partition. From level 6 its ticket also says how many partitions the stream had, so no earlier home is asked.

**Cost.** A few bytes in a session. At level 5, partition 0 is still needed.

**Test.** The tests of QoS 2 in `MqttOutageTest`.
