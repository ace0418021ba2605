# Five replicas for what every client needs

**The problem.** On six nodes with two frozen or dead, 19% of new MQTT connections got no answer in 10 s, and 9 of 64 groups could not commit (SC5, found by a model).
Their streams were on three healthy nodes. A CONNECT with an id commits to one of 16 partitions of `__mqtt`, and the two nodes were a majority of three of those. A spare does not help when two nodes fail together, since adding one takes a commit.

## Options

**Admit a clean session with no will before the commit.** Rejected, because only the session's partition knows that this is harmless. It was reasoned through, and not built.

| if the id has | the early CONNACK breaks |
|---|---|
| a lasting session | A clean start must discard it (section 3.1.2.4 of MQTT 3.1.1 and 5). If the device leaves, or its node dies, before the commit, a later CONNECT finds the old session present, with its subscriptions. |
| another connection | That must be closed (section 3.1.4), and would stay open for as long as the partition is down. Its late messages could follow the new connection's. |
| a will that is owed | "Offline" would be stored after the device's new messages. |

A leader with frozen disks could still say that an id has none of those, after a ReadIndex. But that is no help with dead nodes, and none for lasting sessions or wills, which most fleets use.

**Grow the topic with the cluster.** Rejected. It makes the share of devices that wait equal to the share of streams that wait: 0.8% and not 6% at 120 nodes. On six nodes it gains nothing, and more pairs of nodes would hit somebody.
Sessions would also have to move between partitions, since an id's partition follows from their number.

**Five replicas.** Chosen. No rule of MQTT changes, and it covers every kind of session, and groups and transactions too. The layouts below are the simulator's, with three racks, two streams a node and all three topics.

| nodes | pairs of nodes that stall some of `__mqtt`: with 3 replicas | with 5 | triples: with 3 | with 5 | mean links a node: with 3 | with 5 |
|---|---|---|---|---|---|---|
| 6 | 80%, up to 6 partitions | none | 100% | 95% | 4.3 | 5.0 |
| 12 | 55% | none | 95% | 23% | 7.3 | 9.8 |
| 60 | 2.7% | none | 8.0% | 0.47% | 9.5 | 15.6 |
| 120 | 0.67% | none | 2.0% | 0.06% | 9.7 | 16.4 |

The runs with three also kept the controller at three, which spares a few nodes some links. On real processes, the script that found it now lets in 320 of 320 devices and commits 64 of 64 groups, with two nodes frozen and with two dead.

## What it costs

- Each change goes to four followers, and waits for the third disk of five.
- A node of a large cluster has about seven more links, since copysets of five are a design of their own. Most are for the groups' topic, which has a partition for each node.
- On five or six nodes, three that fail together stall more partitions of these topics than before.
- Three or four nodes gain nothing, and neither do racks in which five replicas would put a majority in one.

## Wrong guesses

- **"As many replicas as the controller"** was the first rule. The controller grows 3 s after a cluster forms, and the topics followed 3 s later, so the script still failed with 19%. The count now comes from the nodes, and a new topic has five from the start.
- **Room.** A node's memory is divided among the partitions that it has, so five replicas would have taken 40% of the room, from clusters that may be using it. Counting each as three fifths still took up to a quarter, since copysets of five are less even.
  The room is now that of three replicas spread evenly. The worst case, a node that leads everything it has while all are full, takes about two thirds more than its tenth of `--memory`, and clients' budgets shrink by as much.
- **Five must not be needed.** A topic that is first used while too few nodes are up begins with three: at first it could not be made at all after a recovery. A drain to four nodes, a node that stays down among five, and a recovery all go back to three (`SharedFateTest`).
