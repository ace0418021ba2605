# TG5: Two new fields closed the links to nodes of 0.4.0

**Found by** a tester, a model, before the release of the fix that caused it.

**How it showed.** In a rolling upgrade, 60 retained wills made the old nodes close their peer links about 70 times each.

**Cause.** The flags of a will's announcement and of a leave in doubt were tagged fields, which a reader must know.

**Fix.** They are ignorable.

**Test.** `OlderReleaseTest`, which reads these messages as 0.4.0 does.
