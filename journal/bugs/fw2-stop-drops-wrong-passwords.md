# FW2: A stop drops the count of wrong passwords

**Found by** a model that tested the fix of [J29](j29-guessing-leaves-no-record.md).

**How it showed.** A node refused seven wrong passwords, and was restarted with SIGTERM. The audit log never had them, though it had another node's.

**Cause.** The count was reported only at the end of its minute.

**Fix.** A node also reports it as it begins to stop, while it can still reach the controller.

**Cost.** One commit at most. Guesses during the stop itself, or in the minute before a crash, are still not recorded.

**Test.** `AuditIT.wrongPasswordsAreInTheLogThoughTheirNodeIsStoppedAtOnce`.
