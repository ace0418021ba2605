# J6b: A group loses its place in a restored stream

**Found by** the project's own review, by a model, before 0.4.0.

**How it showed.** It skipped the 60 messages that it had left.

**Cause.** A deleted stream's offsets were removed within a minute.

**Fix.** With an archive they stay for two periods of grace.

**Cost.** They take room meanwhile, so they still go at once if that is 60% full.

**Test.** `CommittedOffsetsTest.aGroupKeepsItsPlaceInAStreamThatIsDeletedAndRestored`.
