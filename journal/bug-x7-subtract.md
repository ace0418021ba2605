# X7: One IncrementalAlterConfigs freezes a node

**How it showed.** SUBTRACT on the long lists of 300 streams held every control loop for 15 s.

**Cause.** Each stored item was compared with each item given.

**Fix.** A hash set. The same request takes 0.5 s, as with SET.

**Test.** `SettingEditTest` counts the comparisons.

**Cost.** None.
