# UC3: A group's lag counts offsets below the stream's start

**Found by** a tester, which is a model.

**How it showed.** After a commit of an old offset, a stream that was made again had 130 messages and a lag of 629.

**Cause.** `GroupReport` and the Prometheus rule take the commit from the end, and ignore the start.

**Judged no bug.** [The guide](../../docs/managing.md) defines lag as the offsets that a group has yet to commit, which counts gaps and expired messages too. To count from the start, the Prometheus rule would need a new metric.
