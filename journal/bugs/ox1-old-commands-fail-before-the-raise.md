# OX1: The commands of 0.6.0 failed in the middle of an upgrade

**Found by** a model that tested the fixes of 0.6.0's bugs on real processes.

**How it showed.** At level 7, an upgraded node answered 0.6.0's `fleet add` and `defaults set --yes` with 428. They have no way to give a tag, and the fleet was left with no rights.

**Cause.** Five changes newly need `If-Match`, and all five asked for it from level 7. Nodes of 0.6.0 do not even give a tag for the defaults.

**Fix.** They wait for level 8, as the earlier ones waited for level 7: lower defaults, grants, and ending a pause of cleanup, a session or a queue's dead letters. A tag that is given is obeyed at once.

**Test.** `TagsBeforeTheRaiseTest`.

**Cost.** Until the raise these changes can come late, as in 0.6.0.
