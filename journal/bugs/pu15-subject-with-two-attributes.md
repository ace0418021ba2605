# PU15: A subject with two attributes in one part named no device

**Found by** a tester, a model, on 0.4.0.

**How it showed.** `CN=truck-7+serialNumber=0042` was refused.

**Cause.** Only one attribute of each part was seen, which also hid a second common name.

**Fix.** All of a part's attributes are read.

**Cost.** None.

**Test.** `DeviceTrustTest.commonNameMayShareItsPartOfTheSubjectButNotWithAnother`.
