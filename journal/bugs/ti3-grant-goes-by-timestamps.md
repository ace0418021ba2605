# TI3: A grant goes by producers' timestamps

**Found by** a tester, a model, after 0.4.0.

**How it showed.** One old record dated a day ahead made a grant replay 100 old commands. A session that was away got nothing that a producer with a slow clock had saved after the grant.

**Cause.** TB1's fix searches by time, and Kafka's and HTTP's producers choose their messages' times.

**Fix.** From level 6, a leader appends a `Milestone` before its first batch under new rules, and a session begins at the first one after its last denial.
A leader may hear late, so the batches before that count too, as far back as they are dated since the denial. If the first such date is in the future, that place is found by bisection.
The store's `Ages` were considered. They are only as fine as a segment, so they would replay old commands.

**Cost.** One small entry in each busy partition for each change of rules, and up to 400 bytes of heap for each replica.

**Given up.** Timestamps still decide below level 6, for what a leader stored before it heard, and between changes that were joined: a partition keeps eight offsets.
To begin at the first of the joined changes was tried. It brought the slow clock's message, but also all 12 commands from before the session left. `aSlowClocksMessageFollowsAGrant…` is expected to fail. Passwords, fleets and revocations open no stream, and so use none of the eight.

Positions alone cannot replace the timestamps. A leader that is cut off from the controller goes on storing, and cannot know at which offset a grant was made. To begin at its milestone skips messages even where all clocks are right (`anOldDateHidesNothing…`),
and to begin at the one before replays them. Nor can a partition keep every change's offset in bounded memory, since a session may be away for 90 days. A session could save the end of every stream that it is denied, but a device with a wildcard would then ask every partition whenever it saves.

**Test.** `MqttRightsTest.aGrantReplaysNoOldCommandsThoughOneIsDatedAhead`, `aSessionThatWasAwayGetsWhatASlowClockDatedAfterANewGrant` and `aSessionThatWasAwayGetsJustWhatFollowsAGrantWhateverTheDatesAndTheLeader`.
