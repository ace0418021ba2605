# TT4: Spring commits a record twice after a long outage

**Found by** a tester, a model, in the fix for [J15](j15-read-after-commit-lacks-it.md).

**How it showed.** An output partition was down for 75 s during a commit. Readers got that record twice.

**Cause.** A decided commit was not acknowledged until all its markers were saved. Java's client gave up after 60 s, and Spring took that for an abort.

**Fix.** A commit waits for its markers for 20 s at most, counted by each coordinator, and holds up no later commit after that. A successor still waits, and so does a stable read of the group's offsets.

**Cost.** J15 is back for a partition that its coordinator cannot reach for 20 s. A read that is late is the smaller harm. A client whose timeout is below 20 s can still give up on a commit that takes effect.

**Test.** `TransactionsTest.aParticipantThatStaysDownHoldsUpOneCommitForTwentySecondsAndNoLaterOne`.
