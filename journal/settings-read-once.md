# Settings are read once (G6, G9, G12)

**Problem.** The launcher sized the heap from its own reading of the settings file, with `sed`. With Windows line ends it read `4g\r`, fell back to 640m in silence,
and the node, which read 4g, gave itself budgets that the heap could not hold. It died once a stalled disk filled them. A space after a comma in `seeds` became part of a host's name.
And `Properties` makes quotes or a trailing comment part of a value, so `data=/srv/k # SSD` made a new, empty folder.

| option | |
|---|---|
| Mend the `sed` | Still two readers. A tab, a byte-order mark and `memory 4g` were the next three differences. |
| Let the node size itself and start a second JVM | Every start pays for two, and the process id changes. |
| **The launcher runs the node's reader** (`SettingsFile.main`) | One small JVM, only when a file is given and neither a flag nor a variable has the size. Chosen. |

The node also refuses to run in a JVM that was sized for another amount. That covers a file that is a pipe, which the launcher must not use up.

**Quotes and trailing comments are refused, and not stripped.** Stripping was the first plan. But a node that has run with such a line has its data in the oddly named folder,
and would start empty in the clean one after the upgrade. Of 23 ways to save the example file, 18 read the same, 2 are refused with the cause, and 3 really differ.

**IPv6.** Kafka's metadata carries a bare host. Taking the brackets off in `Address`'s constructor would have been simplest, but every node writes the metadata again, and a node of 0.3.0
compares its registration with its own settings. So the stored form stays, input is brought to the form with brackets, and the Kafka listener asks for `bareHost`.

**Rollouts.** A parallel StatefulSet ignores `minReadySeconds` in older Kubernetes ([kubernetes#119234](https://github.com/kubernetes/kubernetes/issues/119234)), and goes on once a pod is ready.

| option | |
|---|---|
| `OrderedReady` | No pod is ready before the cluster is founded, so the second would never be made. |
| A `preStop` sleep | Costs no time at a start. But the next pod stops even if the new image crashes within that minute. |
| **The readiness probe's initial delay** | Holds evictions too. It costs the clients' service a minute after all pods have restarted. Chosen. |
| Readiness that waits for the catch-up | Better than a fixed time, but a follower does not know its backlog. Not built. |

None of these was run under Kubernetes.
