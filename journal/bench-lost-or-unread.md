# Lost, or only unread

**The problem.** `keelson bench` called every acknowledged message that a consumer had not read `LOST`. This run, in which nothing is lost, reported 86,051 of them:

    bin/keelson bench --local 3 --under /dev/shm --streams 4 --producers 40 --rate 4000 --warmup 2 --seconds 20 \
        --topic-setting retention.ms=3000 --replay-at 15 --patience 5

It now reports `check=INCOMPLETE expired_unread=47470 violations=0`, and the late consumer checks all that is left.

| option | |
|---|---|
| Believe any first offset that the leader names. | A node that expires data by the wrong setting would pass. |
| Judge by the high watermark in the last fetch. | It can be older than the last acknowledgment, and Kafka gives none with `OFFSET_OUT_OF_RANGE`. |
| **Ask with ListOffsets, and hold the answer against the stream's `retention.ms`.** | Chosen. The times at which messages were due bound their ages without a second clock. |

The first version judged a whole skip by its oldest message, so a late consumer would have called a wiped stream expired. Now the producers keep 32 samples of offset and time for each stream.
It also excused whatever a producer lacked after a skip. Now the missing messages are counted against the unread offsets, and any excess is lost.

The price: with `retention.bytes` any age is accepted, and the offsets of a producer some of whose messages expired are no longer compared with its acknowledgments.

**Rates.** `acked_per_s` counted the messages that were due in the measured seconds and were ever answered, so an overloaded run that was given time reported its offered rate.
`acked_per_cpu_s` divided that count by the CPU time of the measured seconds alone. Both now count the acknowledgments that arrive in those seconds. The generator's own CPU time
was sampled by a thread that waits for the overloaded ones, and now has a timer. Figures on other pages that come from runs which kept up are not affected.
