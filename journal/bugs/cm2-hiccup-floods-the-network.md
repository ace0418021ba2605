# CM2: One follower's hiccup floods the network for the other

**Found by** a model, on [three capped machines](../capped-machines.md).

**How it showed.** While one follower caught up, commits waited 50 to 100 ms in bursts.

**Cause.** A stall of one tick made every lagging voter urgent, and so unpaced. The flood held up the follower that could have ended the stall.

**Fix.** A follower that is far behind stays paced through a stall's first 250 ms, if the others can commit. This is a9d12d309 again. It had been removed because its two runs collapsed, as runs without it did too, by [CM1](cm1-one-node-leads-everything.md). Those machines were not run again.
Its gain is shown only in the simulator, where the longest wait falls from 213 ms to under 100.

**Cost.** If the sound follower's disk has really frozen, the distant one is hurried 250 ms later.

**Test.** `CatchUpTest.aHiccupOfTheSoundFollowerStartsNoFloodToOneThatIsFarBehind`.
