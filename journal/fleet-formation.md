# Forming a cluster of a thousand machines

**All at once, on seeds of one core: too slow.** Of 992 nodes, the three seeds had formed after 25 s. At 63 s
98 nodes had joined, at 74 s 109, and at 122 s 707, when it was stopped. The controller had moved twice, and
up to 153 members were taken for silent. Our script made matters worse by creating 16,000 streams at 76 s.

The first seed's machine was 99% busy, with about 880 peers connected and some 4,400 sockets. The server had only
22% of it; the network's tunnel had 21%, and other tenants 27%. Every joining node calls the seeds, gives a handshake
up after 2 s, dials again within 300 ms, and is sent a heartbeat every 75 ms once linked. That a busy seed so
gets more work is read from the code, not profiled.

**Seeds of four cores, and starts spread over 42 s:** all 995 had joined 14 s after the last start. The controller
used 29% of a core and had 349 peers at most. Two things changed at once, so it is not known which mattered.
Nothing in the code was changed; a longer back-off for nodes that have yet to join is the thing to try.

**A hazard, met by accident.** We stopped a cluster of 120 and started four smaller ones on the same hosts, with
empty folders and other seeds, within a second or two. Empty nodes took on the old cluster's identity and its 2,000
streams, and never became ready. An empty node joins the first cluster that greets it, even if the caller is not one
of its seeds and was looking for a node with another id. No data was at stake. It has not been changed.
