# Overload with every room full

**The question.** Does a node whose rooms are all full survive ten minutes of overload, through a slow disk and a crash, at `--memory 256m` and at the default?
Does it stay within promise 11, and is every acknowledged message read back?

Eight shared cores cannot answer that. The load is then too weak to fill the budgets, and nodes with few cores have few threads, each of which keeps buffers. So this takes one machine of 32 cores, with both sizes side by side.
