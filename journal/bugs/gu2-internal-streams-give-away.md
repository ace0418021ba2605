# GU2: Internal streams gave away denied ones

**Found by** a tester, a model, on 0.4.0.

**How it showed.** A user with `READ` on `*` and a denial on `payroll` read its retained message and a will from `__mqtt`. The will's claim had 8 bytes of a hash of its sender's stored key, which confirms a guessed password offline.

**Cause.** Only the audit log was shielded, and only under its exact name. A password's claim was anchored to its stored key. By reading, `NAME.displaced` escaped a denial of `NAME`, and a denial of `NAME.returned` was ignored.

**Fix.** Reading any of the four internal streams, displaced or not, takes `ALTER` on the cluster. `Identity` decides that for every protocol. A denial counts under each name that a stream has or had. From level 6 a stored claim names its password by the salt, which SCRAM tells anyone.

**Cost.** A feature at level 6, since 0.4.0 would take such a claim for revoked and drop the will.

**What is left.** Wills that were stored below level 6 keep the old anchor until their session is next saved and compacted. A new password that an admin client sets with the old salt does not cancel a stored will. A displaced name keeps only 230 characters, so an exact denial of a longer one misses it.

**Test.** `DeviceRulesTest.ruleForEveryStreamOpensNoInternalOneAndNoneThatADeniedStreamHasBecome` and `claimThatIsStoredHasNothingThatDerivesFromThePassword`.
