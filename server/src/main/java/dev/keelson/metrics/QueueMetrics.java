package dev.keelson.metrics;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.loop.Loop;
import dev.keelson.queue.QueueCounts;
import dev.keelson.queue.Queues;
import dev.keelson.status.NodeStatus.Notice;
import java.util.List;
import java.util.function.ToLongFunction;

/** What an operator sees of queues unasked. Each partition's leader reports that partition's. */
public record QueueMetrics(Loop loop, Cluster cluster, Queues queues) {
  /** Bounds the memory and the size of a scrape. */
  private static final int MAX_QUEUES = 5_000;

  private static final int MAX_NOTICES = 3;

  private record Named(Topic stream, QueueCounts counts) {}

  public void register(Metrics metrics) {
    metrics.counter(
        "queue_letters_without_copies_total",
        "Dead letters whose jobs could not be copied. A header says why.",
        queues::lettersWithoutCopies);
    add(metrics, "waiting_jobs", "Jobs that are to be delivered.", QueueCounts::waiting);
    add(metrics, "held_jobs", "Jobs that workers have locked.", QueueCounts::held);
    add(metrics, "dying_jobs", "Jobs whose dead letters are not yet stored.", QueueCounts::dying);
    add(metrics, "dead_jobs", "Jobs given up since the queue's start was set.", QueueCounts::dead);
    add(metrics, "expired_jobs", "Jobs that retention has deleted undone.", QueueCounts::expired);
    add(
        metrics,
        "oldest_job_seconds",
        "The age of the oldest unfinished job, by its timestamp, or 0.",
        counts -> counts.oldestAgeMillis(loop.wallMillis()) / 1000);
  }

  private void add(Metrics metrics, String name, String help, ToLongFunction<QueueCounts> value) {
    metrics.<Named>manyGauges(
        "queue_" + name,
        help,
        this::ledHere,
        (out, each) ->
            out.label("group", each.counts.group())
                .label(
                    "partition", Integer.toString(each.stream.numberOf(each.counts.partitionId())))
                .label("stream", each.stream.name())
                .value(value.applyAsLong(each.counts)));
  }

  private List<Named> ledHere() {
    return queues.ledHere().stream()
        .<Named>mapMulti(
            (counts, named) -> {
              Topic stream = cluster.metadata().topicOf(counts.partitionId());
              if (stream != null) {
                named.accept(new Named(stream, counts));
              }
            })
        .limit(MAX_QUEUES)
        .toList();
  }

  /** For the status: the groups whose dead letters cannot be stored. */
  public List<Notice> notices() {
    return queues.ledHere().stream()
        .filter(counts -> !counts.obstacle().isEmpty())
        .map(
            counts ->
                "dead letters of the group %s wait: %s"
                    .formatted(counts.group().replaceAll("\\p{Cc}", "?"), counts.obstacle()))
        .distinct()
        .limit(MAX_NOTICES)
        .map(text -> new Notice(true, text))
        .toList();
  }
}
