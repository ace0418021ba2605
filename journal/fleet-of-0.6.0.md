# The fleet of 0.6.0

**The question.** At the brief's size, is a slow disk's p99 within 15% of the same streams' just before? Does a freeze with a second slow disk beside it, or a power cut, lose anything? And has [the margin for a return](return-on-trial.md#a-disk-that-is-nearly-slow) stopped leaders from moving?
One machine has neither a network nor hosts that starve each node in their own way. Twelve machines go first, to show what they can and to rehearse.
