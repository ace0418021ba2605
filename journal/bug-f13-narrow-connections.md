# F13: A leader whose connections are too narrow was never replaced

**How it showed.** With 8 Mb/s on each of a leader's connections and 12 Mb/s of publishes, the median wait reached 15 s, and the status said that all was well.

**Cause.** A link counted as late when its data had stopped, but not when its data was merely far behind. Heartbeats have a connection of their own.

**Fix.** Each heartbeat says how much data was sent before it. The time for which that data is then awaited counts as the link's delay, less the time that
10 MB/s would need for what has come meanwhile (`Link.backlogNanos`). So a link that is backed up because it carries a great deal is not late, and
load still makes no node sick. The rule for sick nodes is unchanged.

The links of one node share its network card, so in a large cluster each may get less than 10 MB/s of a fast card, and that made a busy or returning node sick.
So a node whose links together carry over 20 MB/s says in its heartbeats that it is busy, and neither end then counts a backlog
(`SickNodeTest.nodeThatFillsManyLinksIsSickOnlyIfTheyCarryLittleTogether`).

The first try counted only a backlog of over half a second. It passed in the simulator and failed on real processes, where twenty clients that each wait for their answer keep the backlog at 0.3 s.

**Test.** `UnfitLeaderTest.leaderWhoseConnectionsAreTooNarrowIsReplaced`. On real processes the node was found sick and closed its links, which also ended the limit on those connections. The median wait after 45 s was 5 ms.

**Still open.** A busy node's word excuses the backlog at the other end too. So a narrow node is not found while its peers carry over 20 MB/s each, however little it carries itself,
and its publishes wait as they did before the fix. `UnfitLeaderTest.leaderWhoseConnectionsAreTooNarrowIsReplacedThoughItsPeersAreBusy` is expected to fail. No fix has been tried.

**Cost.** A node whose links are full at more than 10 MB/s each, or 20 MB/s together, is still taken for busy. Where all links are narrower than that, and only one node has too much for them,
its partitions move, as they do for any fault that follows the leader. So they may while it catches up over such links. Heartbeats have one more ignorable field.
