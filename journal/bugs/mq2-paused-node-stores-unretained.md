# MQ2: A node that was paused stores a message that is not retained

**Found by** reading, as needing a clock that stops. That was a wrong guess: its first test showed that any pause of 15 minutes was enough, for 24 of 80 messages that were under way.

**Cause.** [An announcement](../mqtt-retained.md) ends if its message has not come for 15 minutes. The node woke, read the keeper's old answer, and stored the message. A numbered repeat was then acknowledged as a duplicate, and not retained either.

**Fix.** A node does not act on an answer that it asked for over 30 s ago. And a repeat replaces a retained message that lies before its original in the same partition.

A node whose clock stood still too cannot tell that it is late. So on a topic with no value, an announcement that has been given up stays until a message is retained there. The client's repeat is retained under it, unless a removal has come since.

**Cost.** Such an announcement keeps the room that its message would have taken.

**Tests.** In `MqttRetainedAndWillsTest`: `aNodeThatWasPausedUntilItsAnnouncementsEnded…`, `aNumberedRepeatReplacesAnOlderValue…`, and `aTopicsFirstValueIsRetained…`.
