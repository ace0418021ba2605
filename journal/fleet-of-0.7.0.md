# The fleet of 0.7.0

**The question.** On 120 shared machines, do [starved nodes that stand by](standing-by.md) end the needless moves of leaders, and does a slow disk then cost its streams under 15%? And where does the time go at four times the load?
One machine has neither a network nor hosts that starve each node in their own way. Twelve machines go first.
