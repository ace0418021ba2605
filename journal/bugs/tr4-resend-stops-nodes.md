# TR4: A device's resend after a recovery stops nodes

**Found by** a tester, a model, before the release of TQ2's fix, which caused it.

**How it showed.** One resent batch stopped two of three nodes.

**Cause.** The question of how many messages a partition has from a number on has no records. Where the device's numbers had no gap, it went to the comparison that reads them.

**Fix.** That question always goes to `SpreadComparison`.

**Test.** `KeyedPublishTest.aResendAfterALossIsSavedThoughItsNumbersHadNoGap`, which fails without the fix.
