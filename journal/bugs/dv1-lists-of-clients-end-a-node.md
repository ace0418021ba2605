# DV1: Requests for the list of clients end a node

**Found by** a model, testing 0.6.0.

**How it showed.** 100 requests at once for a page of 200 sessions, each with 250 partitions, ended a node of `256m` with `OutOfMemoryError`.

**Cause.** Each request decoded a page of about 4 MB, and held it through a second query. No budget or count covered that.

**Fix.** Lists take turns as requests about groups do: four run, 64 wait, and the rest get 503. A row keeps its offsets encoded, in about 1 KB. Nodes' answers are merged one at a time, and a node gathers 16 answers at once at most.

**Cost.** A seventeenth search at once, from all nodes together, gets a page that says it is incomplete.

**Test.** `MqttOperatorTest.aCrowdOfRequestsForTheListTakesTurnsOrIsRefused`.
