# Two processes with one id

**The problem.** An empty node that was started with a live node's id, on another machine, took that node's place. Peers
gave each link to whichever process had called last, and the controller believed whichever had registered last, so the two
displaced each other for ever. Nothing was lost, since a member is also a disk's incarnation, but the live node's replicas
were rebuilt again and again. Of the 31 stories in `DuplicateIdTest`, 25 failed; the others are real replacements.

A replacement looks just the same as a duplicate: the same id, an empty disk, perhaps a new address. The only difference is
whether the old process is alive, so someone has to find that out.

| option | why not |
|---|---|
| An operator's command before each replacement. | Replacing a disk needs no operator today. |
| A session at the controller that must expire first, as in Kafka. | Nodes send the controller no heartbeats here, and every replacement would wait. |
| Ask the gossip whether the node is up. | A replacement that has opened a link answers the suspicion of its predecessor, so the id would never be free. |
| Let any peer that sees two processes stop one. | Peers that know different addresses could each stop a different one. |
| Only the newcomer looks. | It does not know where the id is registered until it has links, and may not reach the live node. |

These were rejected by reasoning, and not built.

**What was built.** An id belongs to the process that answers at its known address.

- The controller calls that address before it lets a registration change an id's disk or address (`Takeovers`). If another
  process answers, the one that registered stops. This is the only way in which a member is stopped, so one of two survives.
- A peer never gives a link that is up to another process, and calls the known address before it accepts a new one
  (`DuplicateIds`). It stops nobody.
- A process that starts calls its own advertised address, and the one that its id had as a founder. An empty one also
  notices a seed with its id. That needs no controller, and catches a cloned disk with copied settings, which registers
  exactly as the original does.
- A replaced process that returns is given no link, and so would never hear of its replacement. A node that has had no link
  for 2 s therefore registers again, and is told then.

**The price.** An ordinary restart waits for nothing. A replacement at a new address waits one round trip if the old machine
refuses the connection. If that machine is silent it waits 0.3 s at each of the two checks, or 2 s while the node is still held to be up.
In the simulator, a replacement that starts 2 s after a power cut is ready within 1 s, and a duplicate stops within 1 s.

**What remains.** A duplicate that starts while the real node is down, if only for a restart, is its replacement, and the real
node is the one that is refused. Nobody can tell the difference. Its folder is untouched, and it takes the id back once the other is stopped.
