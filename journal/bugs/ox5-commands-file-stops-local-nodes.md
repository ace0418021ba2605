# OX5: A settings file for the commands stopped the demo

**Found by** a model that tested the fixes of 0.6.0's bugs on real processes.

**How it showed.** With `rate=200` in the file that `KEELSON_CONFIG` names, `keelson demo` ended at once: its nodes refused the file. `dev` and `bench` start nodes in the same way.

**Cause.** Since the fix of [UR7](ur7-settings-silently-ignored.md) a node refuses other commands' names, and these nodes inherited the variable.

**Fix.** They no longer inherit it, just as they never got `--config`.

**Test.** `ReleaseIT.theArchiveRunsAClusterWithOnlyAJavaRuntime` now has such a file.

**Cost.** To give those nodes a file, pass `--config` among the nodes' options.
