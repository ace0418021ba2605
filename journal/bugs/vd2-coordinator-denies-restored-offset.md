# VD2: A coordinator denied a group's offset in a restored stream

**Found by** the author of [hidden streams](../hidden-streams.md), and shown by a tester, both models, before 0.6.0. The simulator's clients had an excuse for it, which is gone.

**How it showed.** A stream was restored, and the group's coordinator had yet to hear of it. It said that the group had no offset, so a consumer began where `auto.offset.reset` said, and skipped or repeated messages.

**Cause.** "No offset" is a final answer, and was given from unconfirmed metadata. A rule for this case asked whether the node had ever been in touch with the controller, which it always had by then.

**Fix.** A fetch that names a stream which the coordinator lacks waits until the controller has confirmed the metadata, and is otherwise told to ask again.

**Cost.** Such a fetch needs the controller. One that names only live streams does not.

**Test.** `DeletedTopicOffsetsTest.aCoordinatorThatHasNotHeardOfARestoreDoesNotDenyTheOffset`.
