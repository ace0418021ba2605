# GU12: A rule by key refuses librdkafka's transactions

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A device got `TOPIC_AUTHORIZATION_FAILED`.

**Cause.** AddPartitionsToTxn asked for the whole stream.

**Fix.** It asks for some key, as Produce does.

**Test.** `TransactionApisTest.aRuleByKeyLetsAProducerAddItsStream`.
