# Crowds that sign in, through faults

[The first crowd](tls-crowd.md) signed in once, to a sound cluster, by one means at a time.

## The question

When up to 30,000 clients with passwords, certificates and tokens all sign in again, over all three protocols, after a crash, a restart, an upgrade or a restore:
is a right credential ever refused, a revoked one honoured, or a message, a will or an audit record wrong? Do the nodes stay up, and do all clients get back in?

Some hundreds of clients cannot answer that, since no queue or budget then fills. It takes one machine of 32 cores.

## The runs

A tester, a model, ran 6d2bffbc8 on one virtual machine of 32 cores, with data in memory and 2 ms added to each fsync. **Each row is one run.** The load and its checker were in `journal/crowds/`, in the commit that began this page.

Clients used SCRAM, PLAIN, Basic, certificates, and tokens that lasted 90 to 180 s. They gave an attempt 3, 10 or 30 s, and published a numbered message every 10 or 15 s. MQTT's clients had lasting sessions, subscriptions and wills.
Some hundreds more had wrong passwords. Devices were revoked and users deleted during the faults.

| nodes | clients | faults |
|---|---|---|
| three of 6 cores, `--memory 1g`, level 7 | 27,000 | a rolling upgrade from 0.6.0; a crash of each of two nodes, of two together and of all; a disk of 2 s; wrong passwords with no pause; a restart with the issuer away; a pause of 15 s; new certificates, authority and token key; a restore |
| five of 2 cores, default memory | 30,000 | a crash of three, and so of the controller, and of all |
| three of 2 cores, `--memory 256m` | 11,000, which is more than fit | wrong passwords with no pause; a crash of one and of all |

In 1.6 million stored records, the checker found:

- no right credential refused, and no revoked one honoured, though 2,957 clients were revoked;
- no message lost, repeated, out of order, or under another's name, and no false or missing will or takeover. From the new certificates on, it judged only credentials, names and the audit log;
- every revocation in the audit log. Its count of wrong passwords was 21 to 58% short, after crashes and before the last minute's report (J33).

No node ended. In the first row, 99% were back within about 40 s of any restart, and the p99 of those who stayed connected to a running node was up to 3 s, where the load itself was up to 2.7 s late. In the second it took about 70 s, and one node was called sick. In the third, full nodes refused clients and subscriptions, as documented.

The runs found [NS1](bugs/ns1-commands-fail-in-a-crowd.md) and [NS2](bugs/ns2-crowd-that-leaves-stalls-its-node.md).

## A wrong guess

A crowd at the MQTT port kept handshakes at the other ports waiting for 2 to 5 s. The guess was that the first port's timer took every free place, so the ports were made to take turns. That changed nothing, and was dropped.
The crowd's own process was short of CPU, and when it sent its hellos promptly, 0.6.0 served the other ports in 0.1 s. The likely cause is that `AcceptThrottle` counts only handshakes whose hello has come, so late hellos arrive as one long queue.

## Not tried

- Stock clients in the crowd, and a crowd with latency in its network.
- A load balancer's checks. At an HTTP port with a crowd of its own, most new connections waited over 2 s, so a check of `/readyz` would take the node for down.
