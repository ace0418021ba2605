# J3 and others: What stays open after recoveries and retries

**Found by** models, most by reading. The README's known issues name each one's test.

## No node can decide these

In each row a node sees the same in two runs, and one of them must be served.

| bug | one run | the other |
|---|---|---|
| J3 | The survivor is dead. | It was recovered beyond a cut. |
| J8 | A cluster of one has rebooted. | The first node of three has gone back to that time. |
| J10 | The controller is down. | It has deleted the stream beyond a cut. |
| J13 | An expired message is retried. | Another message reuses its number. |
| J18 | A client resends on purpose. | A delayed attempt arrives. |
| J34 | `curl` reads through a proxy. | A page of another name does. |

J9's record is on no disk, and the message that replaced it is returned.

## These have a design, which is not built

| bug | design | its price |
|---|---|---|
| LE20 | Take decisions and retained messages from the set-aside files of the internal topics. | An abort is final by then, so readers would have to wait for disks that may never return, or each partition's aborted batches be searched. |
