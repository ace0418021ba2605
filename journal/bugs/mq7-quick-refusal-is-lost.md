# MQ7: A quick refusal's CONNACK is lost

**Found by** a model, in a run of GU7's script.

**How it showed.** With the room for sessions full, a new client was closed with no CONNACK.

**Cause.** Nothing is flushed while a socket passes from Netty to its shard, and a close in that moment dropped what was queued. The run left no trace of that, but the test shows it.

**Fix.** Such a close waits until the socket has been taken over.

**Cost.** None.

**Test.** `LoopSocketTest.lastWordsLeaveThoughTheSocketIsClosedAsItLeavesNetty`.
