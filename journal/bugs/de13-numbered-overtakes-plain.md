# DE13: A numbered message overtakes a plain one

**Found by** a tester, a model, on 0.4.0.

**How it showed.** In 20 of 20 rounds, on one connection and topic.

**Cause.** Numbered messages passed their topic's queue.

**Fix.** They stand in the queue. Only one producer's consecutive messages go side by side.

**Cost.** A change between numbered and plain messages waits for one commit.

**Test.** `MqttAnswersTest.numberedAndPlainMessagesOfOneTopicKeepTheirOrder`.
