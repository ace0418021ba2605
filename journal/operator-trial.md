# Using it as an operator would

The tests of the command line, the console and the monitoring all passed, but the files in `deploy/` and
`bin/fleet run` had never been used. We ran `keelson dev --nodes 5` under 200 to 400 messages a second, with
Prometheus scraping it and Chromium on the console. We slowed one disk, and killed one node and then another.

## What it showed

| seen | changed |
|---|---|
| A stream whose every replica is down was in no metric, since only a replica says that it has no leader. | The controller's leader counts them, and `KeelsonStreamsAreOffline` pages. It fired in a second trial. |
| Two nodes died and 14 streams stopped, and a survivor's log said nothing. | Lost peers are logged, and what happened to streams, in one line a second at most. |
| A stream with no leader did not show which of its replicas were down. | It does, from gossip. |
| `node drain` stopped at "14 replicas left" and did not say why. | It says that a stream with no leader cannot move. |
| A retention of `150m` was described as "2 hours". | Settings are shown exactly. |
| An untrusted certificate was "no answer, so the outcome is unknown". | It says to check `--ca`, and is not retried. |
| Following the guide, the node could not read its key, and advised a different folder. | The guide has the `chown`, and the error names the owner that it needs. |

For the first we could also have alerted on all streams less those that are led. That was only reasoned about:
it would page whenever a healthy node was missing from the scrape configuration.

## What was tried, and what was not

- **The dashboard.** Every query returned data with a slow disk and a consumer group. No Grafana was at hand.
- **The unit.** `systemd-analyze verify` accepts it, and `security` rates it 5.1, medium. The machine had not been
  booted with systemd, so no instance would start. We ran its `ExecStart` from the release archive as the user
  `keelson`, with only a Java runtime, no capabilities, a read-only root and a private `/tmp`. The node served,
  ended with status 0 on SIGTERM, and came back with its data. The second trial, below, did the rest.
- **`bin/fleet run`**, over a real sshd, with three nodes and two loaders for 12 s. Each "host" was a loopback address,
  to which the server set `FLEET_BIND`. It passed unchanged, and left no process behind.

## A second trial, under systemd

Four Debian 12 containers were booted with `systemd-nspawn`, each with systemd 252, a network of its own, only a Java
runtime, and a data folder of 1.8 GB in memory. We installed the archive as the guide says, with TLS, and followed each
of its procedures, all but the full disk's under 300 to 500 messages a second that were checked. None was lost. The machine was busy, so times are rough.

The unit started the nodes, brought one back after SIGKILL, and gave up on one that could not start. With that to test
against, its sandbox gained a filter on system calls and more: `systemd-analyze security` now rates it 1.5. The host
would not grant more than 20,000 files or 8 MB of locked memory, so **those two limits are still untried**.

| seen | changed |
|---|---|
| With one device publishing on an open HTTP connection, a stop took 3.2 s and warned that it "could not see every client off". | See below. It took 1.3 s. |
| With every disk full and every publish refused, `status` said "degraded", which means that every stream works. | It says "unavailable". |
| Retention made room, and the nodes stayed full at 1.5 GB free, though the guide put the line at 1.2. | The guide and the log give the second line, a quarter higher. |
| A node that waited for its seeds logged nothing, and `status` said only that signing in was not possible. | Both say why. |
| A start on a disk with no space at all said just "No space left on device". | It names the folder, and says not to delete from it. |
| The guide's remedy for a slow disk began with a drain, which three nodes refuse. | It begins with what always works. |
| In writing a test for each alert: every page came from a node's own metrics, so a cluster that was wholly down paged nobody. | `KeelsonIsDown`. |

**The stop.** A node used to wait for a second with no publish unanswered. But it redirects only Kafka producers
that have an ID, so anyone else kept it from ever falling silent, and was then cut off in the middle of a publish. Now
it gives notice for one second, in which HTTP answers close their connections. Then it refuses Kafka publishes as not stored,
and waits only for those it has taken. A shorter limit on the old wait was only reasoned about: it would still have left outcomes unknown.
With kcat publishing 24,000 messages and no producer ID, a stop took 3.1 s before and 1.1 s after, in one run each. Both stored every message once.
