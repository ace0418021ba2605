# GU8: Wills for a stream that is down hold up all others

**Found by** a tester, a model, on 0.4.0.

**How it showed.** Behind 1,600 such wills, none of another user's 20 came.

**Cause.** The oldest 64 wills kept all the places for good.

**Fix.** Wills queue by their partition. Each queue has a place of its own, and earns shared ones only by succeeding.

**Cost.** None.

**Test.** `MqttPresenceTest.willsForAPartitionThatIsDownHoldUpNoOthers`.
