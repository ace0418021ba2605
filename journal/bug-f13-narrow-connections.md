# F13: A leader whose connections are too narrow is never replaced (open)

**How it showed.** With 8 Mb/s on each of a leader's connections and 12 Mb/s of publishes, the median wait reached 15 s, and the status said that all was well.

**Cause.** A link counts as late when its data has stopped, but not when its data is merely far behind. Heartbeats have a connection of their own.

**Fix.** Not yet tried. The age of a link's oldest unsent byte could count as lateness, if an overload that all nodes share is kept from doing the same.

**Test.** `UnfitLeaderTest.leaderWhoseConnectionsAreTooNarrowIsReplaced`, which is expected to fail.

**Cost.** None so far.
