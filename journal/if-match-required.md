# A destructive HTTP change names what its client saw

This closes HTTP's part of [L16](bugs/l16-late-commands.md). [Dating a request](late-requests-dated.md) had left it open.

## The problem

A proxy that connects late delivers a request that looks new. A deletion, a shorter retention or a reset was then carried out over later changes.
`If-Match` prevented that for streams and groups, but only for clients that chose to send it. Users, rules, fleets and nodes had no tag.

## Which changes need it

A change needs `If-Match` if it deletes or replaces something that cannot be had again by asking: messages, offsets, a password, a key, a rule or a revocation.
Declaring a node dead and resuming cleanup need it too, since each ends a wait that protects data. Removing a node does not, since only an empty one can be removed.

| option | why not, or what it costs |
|---|---|
| Every change needs it | A device that makes its stream at each boot would break, and gain nothing. |
| Every change of a retention needs it | Simple. But it refuses a longer retention, which is what an operator sends in a hurry to save messages. |
| **Only settings that keep less than the present ones** | The answer depends on the stream's state. A change that was harmless when sent can get 428 when delivered, which is the point. |
| New rules and users need it too | A late grant could not bring back a removed right. But every script that adds a user would break, and no data is at stake. A client may give a tag if it cares. |

These were reasoned about, and not measured.

A change that is found harmless is held to the version at which it was judged, so a longer retention that commits meanwhile sends it back with 503.
My first plan held every `PATCH` to that version. But a conditional request is not dated, so a late change of another setting would have got through. Only changes of cleanup are held so.
A new user is not held to a version, for the same reason, and stays dated.

## The tags

A list of accounts or nodes has the metadata's version as its tag. The controller already knows from its receipts whether a command's target has changed since a version,
so the tag of any list holds for any account, and a change to another user does not disturb it. No format changed.
A request for several accounts is several commands, and so can be made in part. Its 412 says that.

The header is required from level 7. During an upgrade the nodes of 0.5.0 give no tag for accounts, and that release's `keelson fleet` sends none.

## Tests

`ConditionalChangeTest`, `DeviceRulesTest`.
