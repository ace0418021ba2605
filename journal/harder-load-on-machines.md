# 8,300 messages a second for each node, on separate machines

**The question.** At the fleet's 2,900 a second for each node, [most of the wait on separate machines is the machines' own](floor-on-machines.md). Does that hold at 8,300, a twelfth of 100,000, or does something of Keelson's then queue?
One machine cannot say: its loopback costs next to nothing, and here each packet takes CPU from the node's own four cores. It takes twelve nodes to give each as many peers as in a large cluster.
