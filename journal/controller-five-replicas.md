# The controller has five replicas

**The problem.** A spare begins with a commit of the metadata. With three replicas of the controller, two bad disks among them delay every spare in the cluster, just when spares are needed.
A cluster had five only if it was founded with five seeds, and such a cluster of five nodes could never be drained.

| option | verdict |
|---|---|
| spares for the controller too | A spare is ordered by the controller, so it could not order its own. |
| five only at the founding | Most clusters grow from three seeds. |
| five wherever there are five nodes, and otherwise three | Built, in `ControllerReplicas`. It grows only from level 7. At first it grew in the middle of an upgrade, and after a downgrade 0.5.0, which cannot shrink it, refused to drain any of five nodes. |
| four on four nodes | They survive no more failures than three, and every commit needs one more disk. |

In the simulator, with the leader's disk frozen and another replica frozen or dead, each of 100 changes of the metadata took under 50 ms (`ControllerReplicasTest`). With three replicas none would commit.

## What assumed three

- **Racks.** With racks of three, one and one nodes, five replicas would put a majority in one rack, where three survive the loss of any. Such a cluster keeps three.
- **Drains.** Both the count of nodes and the sum of their room took the controller's size as fixed. I missed the second at first, and an older test found it.
- **Recovery.** A recovered controller saves nothing until a majority of its slots vote. With five slots, two surviving nodes could no longer have recovered a cluster. It now starts again with three, and grows later.
- Records of absence, witnesses and the restart rule count the voters that there are, and needed no change.

## The price

- Five nodes have up to four more links, where three had two.
- After all nodes lose power together, the controller waits for any of its nodes that stays away. That is now one of five nodes, and not one of three.
- On its way between three and five, the controller has four voters for a moment, two of which may share a rack.

Some scripted stories need nodes that hold no replica of the controller, and use `Setup.smallController`. The random runs have five.
