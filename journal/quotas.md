# Quotas

**The problem.** Nothing limited what one user could ask of a node. Kafka's quotas are what operators and their tools know, so Keelson
has the same three, and its stock clients already obey `throttle_time_ms`.

None of the options below was built and raced. They were reasoned about, and `QuotaTest` holds the chosen ones to their figures.

| question | option | outcome |
|---|---|---|
| the account | Kafka's samples of the last eleven seconds. | They need a lock, and a user's connections are in several lanes at once. |
| | **A token bucket, kept as the time at which it is paid off.** | One compare-and-set for a charge. With no quota in the cluster, a request reads a flag and touches nothing shared. |
| who waits | All of a user's connections, until the debt is paid. | They would all wake together, one would be served, and the others would wait again. |
| | **The connection that was charged, for the debt of that moment.** | A queue with no list. Ten connections under one quota each got within 5% of a tenth of it. |
| connecting again | Starts afresh, as in Kafka. | A client could shed its wait. |
| | **The first request of a kind waits for the user's debt.** | |
| the time of a request | Measured, as in Kafka. | Most of a publish's work comes later, in batches of many users' requests. A clock would also charge the user for a pause of the collector. |
| | **Reckoned: 20 µs, and 4 µs for each KB.** | A leader [took about 22 µs](cluster-balance.md) for a publish of 1 KB. It does not stop one request that is crafted to be slow. |
| HTTP | Always 429. | A refusal with an unread body closes the connection, and `Retry-After` cannot say less than a second. |
| | **Delay for up to 5 s, and then 429.** | |

On one real node with 5 MiB/s for publishing, four of Kafka's `ProducerPerformance` at full speed got 1.27 to 1.29 each, and a consumer with
20 MiB/s read 100 MiB in 4.1 s. Both include the second that had been saved up. That was one run, on a busy machine.

A wait is at least 10 ms, or a client just over its rate would cost a timer for each request. What it does not use meanwhile is saved up, so the rate holds.

## What a user in debt sees

| over | a user in debt |
|---|---|
| Kafka | is told the wait in `throttle_time_ms` (30 s at most), and that connection is not read until the wait is over. A new connection waits for the debt too. |
| HTTP | has each request delayed. If that would take over 5 s, it gets a 429 with `Retry-After` instead. Events are paced. Routes that need only a rule on the cluster, such as the status and these quotas, are never held back. |
