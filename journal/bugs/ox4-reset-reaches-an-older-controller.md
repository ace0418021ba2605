# OX4: During an upgrade, a reset at an upgraded node still kept less

**Found by** a model that tested the fixes of 0.6.0's bugs on real processes.

**How it showed.** While the controller's leader ran 0.6.0, resets through an upgraded node made an unlimited retention 7 days, and ended compaction. That node's console said that they would not.

**Cause.** Only the controller left such resets out, except for HTTP with no tag.

**Fix.** Every node leaves them out before it asks the controller.

**Test.** `DefaultsRoutesTest.aResetThatWouldKeepLessNeverReachesTheControllerWhichMayBeOlder`.

**Cost.** The audit log lacks the resets that changed nothing. Until the controller is upgraded, a reset through a node of 0.6.0 acts as it did.
