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
  ended with status 0 on SIGTERM, and came back with its data. Its limits on files and locked memory, and
  its restarts, are untried.
- **`bin/fleet run`**, over a real sshd, with three nodes and two loaders for 12 s. Each "host" was a loopback address,
  to which the server set `FLEET_BIND`. It passed unchanged, and left no process behind.
