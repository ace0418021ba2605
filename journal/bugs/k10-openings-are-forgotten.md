# K10: An absent session misses messages after 16 changes of rules

**Found by** a model, before 0.6.0 was released.

**How it showed.** It was known from reading.

**Cause.** A partition kept its last 16 openings.

**Fix.** It keeps 1,024. An earlier release reads any number, and a replica with more only answers better.

**Cost.** About 15 bytes in a snapshot for each opening.

**Test.** `MqttRuleChangeTest.aSessionMissesNothingHoweverOftenTheRulesChange`.
