# DX5: A repeat at QoS 2 is stored twice after an upgrade and a new rule

**Found by** a model, testing the fixes that followed 0.6.0.

**How it showed.** A sender got PUBREC from 0.6.0, and was away for the upgrade and a later change of rules. Its repeat was stored and delivered again.

**Cause.** A ticket of 0.6.0 does not name its rules, so the present ones were used.

**Fix.** Such a ticket has the first list that was noted, since rules do not change in an upgrade.

**Cost.** None.

**Test.** `MqttRuleChangeTest.aTicketThatNamesNoRulesHasTheFirstList` checks the choice of the list. The whole course was checked only on real processes.
