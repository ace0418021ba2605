# DV7: A late `end-session` drops a newer session

**Found by** a model, testing 0.6.0.

**How it showed.** A proxy delivered the request after the truck had subscribed anew. Its five commands were gone.

**Cause.** The request named only the session.

**Fix.** Each listed session has an `etag`, which is its last connection, and the request needs `If-Match`. The claim that ends the session names that connection as its predecessor, so the keeper itself refuses any other, also if it is of 0.6.0.

**Cost.** Programs must send `If-Match`. A session whose client reconnects between the look and the order gets 412.

**Test.** `MqttOperatorTest.aLateOrderEndsNoNewerSession`.
