# Packing on real volumes

**The question.** The model of a capped volume has no page cache, no file system and no discards. How many JSON events a second do three real machines carry on disks of 125 MB/s and 3,000 operations, through a slow disk, with packing and without?
And what do several consumers, a bucket and a crash cost there? One machine cannot cap three disks apart. It takes three nodes and two load machines.
