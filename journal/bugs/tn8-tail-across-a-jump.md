# TN8: `keelson tail -n` warned of a loss though it had read nothing

**Found by** a model, after a restore.

**How it showed.** `keelson tail -n 8` said that what was read before may be lost. By reading, it could also print more than eight messages.

**Cause.** The end less eight lay in a recovery's jump, so the node took the command for a reader of the lost history and sent it back to the safe offset.

**Fix.** The command counts messages back across a jump, as it does across the gaps of compaction. It passes the notice on only for a position that was not counted from the end.

**Test.** `RecoverIT.allFoldersAreMovedAndThenTwoDisksAreLost`
