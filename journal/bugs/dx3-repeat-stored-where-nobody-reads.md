# DX3: A repeat at QoS 2 is stored where no subscriber reads

**Found by** a model, testing the fixes that followed 0.6.0.

**How it showed.** A command was not stored, since its partition was down. After a change of rules its sender repeated it and got PUBREC. The subscriber never got it.

**Cause.** [The fix for DV6](dv6-repeat-across-a-rule.md) placed each repeat by the rules of its first attempt. Sessions that had read their backlog no longer followed those.

**Fix.** If no node has those rules any more, the old partition is asked whether it has the number. If not, the message is taken as new.

**Cost.** One question for each such repeat. While the old partition is down, the sender is told to try again.

**Test.** `MqttRuleChangeTest.aRepeatWhoseOriginalWasNotStoredGoesWhereSubscribersNowRead`.
