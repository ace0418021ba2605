# ZS3: Beside two slow disks, a description shows no leader

**Found by** a tester, which is a model.

**How it showed.** In the simulator, two of six disks turned to 2 s a sync. Of 120 descriptions, two said `no_leader`, both of a partition that had both slow replicas.

**Cause.** Its slow leader had handed it to the sound replica. A new leader serves nothing until its first entry has committed, and that needed a slow disk. The simulator's own view had no leader then either.

**No change.** The description is true: no node could have served a read or given the end offset. To wait for the leader would make every description that includes such a partition take seconds, just when an operator needs one.
