# GW1: A restore from the bucket brings a later subscription older messages

**Found by** a tester, a model, by reading 0.6.0. The simulator then showed it.

**How it showed.** A deleted stream's replicas were dropped, a session subscribed to another of its topics, and the stream was restored. The new subscription got messages from before the deletion.

**Cause.** The session's bookmark had one offset for all its subscriptions.

**Fix.** A bookmark also says when the last subscription that it covers was made. Later ones begin at the restore, as in a stream that was only hidden.

**Cost.** Up to nine bytes for each bookmark. One that 0.6.0 saved covers every subscription, as before.

**Test.** `MqttLostStreamsTest.aRestoreFromTheBucketBringsALaterSubscriptionNoOlderMessages`.
