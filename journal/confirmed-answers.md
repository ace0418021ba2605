# What confirms each answer

A node may have been paused or cut off at any moment before it answers. This page lists each answer that comes from a node's own state.
*ReadIndex* is a round of the partition's leader, and *the controller* is `Cluster.confirmMetadata`. Both begin after the request was read.

| answer | confirmed by |
|---|---|
| a publish is saved; a command is done | its own commit |
| "duplicate", or a gap in a producer's numbers | ReadIndex |
| ListOffsets, OffsetForLeaderEpoch, DescribeProducers, DeleteRecords, "out of range" beyond the end | ReadIndex |
| an HTTP page, event or search by time; the offsets in a stream's description and in a group's lag | ReadIndex |
| a fetch's high watermark | ReadIndex, begun after the fetch arrived. If that takes 50 ms longer than the last round did, or over a second, it is -1. |
| a group's offsets, members or absence | ReadIndex of its coordinator, or a commit made after the request |
| "no such topic" or "no such partition", in HTTP, Metadata, Produce, Fetch, ListOffsets, the calls on a group's offsets and the admin calls | the controller |
| a topic's settings in DescribeConfigs | the controller |
| all streams, rules, users, quotas or reassignments; "no group has ever been used" | the controller |
| ListGroups | the controller, ReadIndex of each coordinator, and a second with no change of coordinator |
| `GET /v1/nodes`, `GET /v1/groups` | the same, or else they say `complete: false` |
| the settings and partitions in `GET /v1/streams/NAME` | the controller, or else it says `mayBeStale: true` |

| answer that is not confirmed | why it cannot mislead, or how it can |
|---|---|
| the messages in a fetch | Only committed ones are served, and those never change. |
| "out of range" below the start | The start only moves forward, by a committed entry. |
| leaders, in Metadata, hints and FindCoordinator | They are advice. A wrong one costs a redirect. |
| in-sync replicas, DescribeCluster, DescribeLogDirs, the status and the metrics | They are reports of a moment ago, and the status says which node was asked. |
| the number of partitions in Metadata; the feature level, without `?confirmed=true`; the newest audit records | They can lack the last change, for as long as the node is cut off. A change is decided at the controller, and not from them. |
