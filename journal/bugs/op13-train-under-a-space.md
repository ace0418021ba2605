# OP13: `keelson train` overwrote a file under a path with a space

**Found by** a tester, a model, on 0.4.0.

**How it showed.** Training failed, and wrote over the file named by the part of the path before the space.

**Cause.** It passed paths in `KEELSON_JAVA_OPTS`, which the launcher splits at spaces.

**Fix.** Training has a variable of its own, with an option on each line.

**Cost.** None.

**Test.** `ReleaseIT.trainingUnderAPathWithASpaceTouchesNoOtherFile`.
