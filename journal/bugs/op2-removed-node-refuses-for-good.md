# OP2: A removed node refuses good clients for good

**Found by** a tester, a model, on 0.4.0.

**How it showed.** Publishers got `0x87`, and dropped their messages. A waiting HTTP read got 403 (OP2b).

**Cause.** A removed node grants no rights, but still got answers from the controller, and so took its refusals for confirmed.

**Fix.** A node that is no member confirms nothing. MQTT closes with no answer to the message, and HTTP gives 503.

**Cost.** None.

**Test.** `RemovedNodeTest`, in the MQTT listener's package.
