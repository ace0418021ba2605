# TO4: A prompt append outruns the return of a retained message

**Found by** a tester, a model, before the release of the fix that caused it.

**How it showed.** Beside a returned stream of 200 partitions, the older value stayed.

**Cause.** Five returned partitions were read each second, and the append deleted the stream first.

**Fix.** All are read in one go, whenever the metadata changes. The append still does not wait for that.

**Test.** None of its own. The tester's script shows it on real processes.
