# What confirms each answer

A node may have been paused or cut off at any moment before it answers. This page lists each answer that comes from a node's own state.
*ReadIndex* is a round of the partition's leader, and *the controller* is `Cluster.confirmMetadata`. Both begin after the request was read.

| answer | confirmed by |
|---|---|
| a publish is saved; a command is done | its own commit |
| "duplicate", or a gap in a producer's numbers | ReadIndex |
| ListOffsets, OffsetForLeaderEpoch, DescribeProducers, DeleteRecords, "out of range" beyond the end | ReadIndex |
| an HTTP page, event or search by time; the offsets in a stream's description and in a group's lag | ReadIndex |
| a group's offsets, members or absence | ReadIndex of its coordinator, or a commit made after the request |
| "no such topic" or "no such partition", in HTTP, Metadata, Produce, Fetch, ListOffsets and the admin calls | the controller |
| all streams, rules, users, quotas or reassignments; "no group has ever been used" | the controller |
| ListGroups | the controller, ReadIndex of each coordinator, and a second with no change of coordinator |
| `GET /v1/nodes`, `GET /v1/groups` | the same, or else they say `complete: false` |

| answer that is not confirmed | why it cannot mislead, or how it can |
|---|---|
| the messages in a fetch | Only committed ones are served, and those never change. |
| a fetch's high watermark | It is never too high. It can be too low until a woken leader hears of its successor, so a client that needs the end asks ListOffsets. |
| "out of range" below the start | The start only moves forward, by a committed entry. |
| leaders, in Metadata, hints and FindCoordinator | They are advice. A wrong one costs a redirect. |
| in-sync replicas, DescribeCluster, DescribeLogDirs, the status and the metrics | They are reports of a moment ago, and the status says which node was asked. |
| the settings and partitions of a topic that the node knows; the feature level; the newest audit records | They can lack the last change, for as long as the node is cut off. A change is decided at the controller, and not from them. |
| "no such topic" for a group's commit, and an unknown topic id in a group's request | It can be wrong while the node lags. Nothing is stored, and clients send it again. |
