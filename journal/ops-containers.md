# The container image

**The launcher stays the entry point.** Jib's usual image starts `java` directly. But `bin/keelson` holds some twenty JVM options that were
each measured, and sizes the heap from `--memory`. A second copy would drift, so the image is the release archive, and needs bash in its base.

**Limits.** The JVM reads a container's limits by itself, and the count of lanes follows. The launcher did not: `nproc` ignores a CPU quota, so a
container limited to 2 of 32 cores would have had 8 collector threads, which use a period's 200 ms of quota in 25 ms. And the heap was fixed whatever the limit.

| to learn the limits | against |
|---|---|
| `-XX:MaxRAMPercentage` | sizes the heap alone, and the limit on direct memory must follow it |
| ask a JVM first, with `-XshowSettings:system` | a second JVM at every start, and output that is not meant for programs |
| **read the control groups' files in the launcher** | 30 lines of bash, for two versions of control groups |

By the budgets' arithmetic a node can hold 17/16 of `--memory` and 420 MiB more. `auto` takes three quarters of what is left after 448 MiB, which is
within that from a limit of 790 MiB up. It is not the default outside the image, since a machine's login session may have a limit too.

**Node ids** come from the pod's index label, with ordinals that start at 1. That needs Kubernetes 1.31, and spares a shell script in the manifest.

**Racks.** An init container could read its machine's zone from the API, with a cluster-wide role to read nodes and a second image. Kubernetes 1.35 copies
the zone to the pod, so the manifest uses that, and has no racks before 1.35.

**Names.** The JVM keeps a looked-up address for 30 s, and a restarted pod has a new one. The launcher now sets 2 s. In `bin/check-image` the cluster was
well again 2.2 to 3.9 s after each of twelve restarts at a new address, on a busy machine. Its names are in a hosts file, not in DNS.

No engine was at hand. [The guide](../docs/containers.md) says what was run instead.

## What the check covers

`bin/check-image` builds the image and unpacks its layers. It runs the entry point three times over, with the user, arguments and variables that the Compose
file gives, and again with those of the StatefulSet. Each node has a read-only root, no capabilities, and a network of its own. The script checks that the
health check and the probes pass, that the memory limit and the zones are used, that each node stops cleanly on SIGTERM and rejoins at a new address,
that a renewed secret is loaded, and that a Kafka client reads what was published. The manifests have also passed `kubectl kustomize`, the Kubernetes API's
JSON schemas, and `docker-compose config` (1.29).

The script builds on an empty base, with the machine's own Debian and Temurin 25 in its place. The memory limit is only shown to the node, as a control group's file, and the reading of CPU limits has only a unit test.

## Two things that are left out

The image has no cache for starting sooner, since only the Java that will use a cache can make it.
The manifests have no job for `keelson init`, since one that ran again after the seeds' volumes were lost could found a second cluster.
