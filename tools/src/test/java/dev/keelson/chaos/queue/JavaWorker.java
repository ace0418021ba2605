package dev.keelson.chaos.queue;

import static dev.keelson.chaos.queue.Plan.oneIn;

import dev.keelson.chaos.ChaosClient;
import dev.keelson.chaos.ChaosCluster;
import dev.keelson.chaos.ClientHistory;
import dev.keelson.chaos.queue.QueueRecord.Ack;
import dev.keelson.chaos.queue.QueueRecord.Delivery;
import dev.keelson.chaos.queue.QueueRecord.Door;
import dev.keelson.chaos.queue.QueueRecord.Outcome;
import dev.keelson.chaos.queue.QueueRecord.Place;
import dev.keelson.chaos.queue.QueueRecord.Verb;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.AcknowledgeType;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.errors.InvalidRecordStateException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.jspecify.annotations.Nullable;

/**
 * Kafka's Java share consumer. It commits, or leaves that to its next poll, and learns each outcome
 * from its callback. When a job kills it, it hangs up with no acknowledgment, and starts anew.
 */
final class JavaWorker extends ChaosClient {
  private final String group;
  private final QueueRecord record;
  private final boolean isExplicit;

  /** Acknowledgments that await their callbacks. The client names only their places. */
  private final Map<Place, List<Ack>> pending = new HashMap<>();

  /** The client returns a renewed job again, as the same object. That is no new delivery. */
  private final IdentityHashMap<ConsumerRecord<String, String>, Delivery> renewed =
      new IdentityHashMap<>();

  private KafkaShareConsumer<String, String> consumer;

  /** The client fetches ahead. But each job that it has yet to return was asked for after this. */
  private long askedNanos;

  JavaWorker(
      String name,
      String group,
      boolean isExplicit,
      ChaosCluster cluster,
      ClientHistory history,
      QueueRecord record) {
    super(name, cluster, history);
    this.group = group;
    this.isExplicit = isExplicit;
    this.record = record;
    consumer = open();
    history.progressed(group + " over Kafka", 0);
  }

  private KafkaShareConsumer<String, String> open() {
    askedNanos = history.nanos();
    var settings =
        kafkaSettings(
            Map.of(
                "group.id",
                group,
                "max.poll.records",
                10,
                "share.acknowledgement.mode",
                isExplicit ? "explicit" : "implicit",
                "share.acquire.mode",
                oneIn(2) ? "record_limit" : "batch_optimized"));
    var opened =
        new KafkaShareConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    opened.setAcknowledgementCommitCallback(this::answered);
    opened.subscribe(List.of(QueueWorkload.JOBS));
    return opened;
  }

  @Override
  protected void step() {
    long pollNanos = history.nanos();
    ConsumerRecords<String, String> jobs = consumer.poll(Duration.ofMillis(50));
    if (jobs.isEmpty()) {
      if (renewed.isEmpty()) {
        // Nothing is buffered, and a fetch that is on its way is given up after its timeout.
        askedNanos = Math.max(askedNanos, pollNanos - 2 * TIMEOUT.toNanos());
      }
      return;
    }
    var deliveries = new IdentityHashMap<ConsumerRecord<String, String>, Delivery>();
    jobs.forEach(job -> deliveries.put(job, deliveryOf(job)));
    if (isExplicit && deliveries.values().stream().anyMatch(one -> Plan.kills(one.job()))) {
      hangUp(Duration.ZERO);
      consumer = open();
      return;
    } else if (oneIn(300)) {
      LockSupport.parkNanos(QueueWorkload.LOCK.toNanos() * 5 / 4);
    }
    boolean renews = isExplicit && oneIn(20);
    deliveries.forEach((job, delivery) -> acknowledge(job, delivery, renews));
    if (oneIn(3)) {
      consumer.commitSync(TIMEOUT);
    } else if (oneIn(2)) {
      consumer.commitAsync();
    }
    rest(10);
  }

  private Delivery deliveryOf(ConsumerRecord<String, String> job) {
    Delivery delivery = renewed.remove(job);
    if (delivery == null) {
      var place = new Place(job.partition(), job.offset());
      int count = job.deliveryCount().orElseThrow();
      delivery =
          new Delivery(
              group, name, Door.KAFKA, job.value(), place, count, askedNanos, history.nanos());
      record.deliveries.add(delivery);
    }
    return delivery;
  }

  private void acknowledge(ConsumerRecord<String, String> job, Delivery delivery, boolean renews) {
    Verb verb = renews ? Verb.RENEW : isExplicit ? Plan.verbFor(job.value()) : Verb.ACCEPT;
    long nowNanos = history.nanos();
    if (isExplicit) {
      consumer.acknowledge(job, AcknowledgeType.valueOf(verb.name()));
    }
    if (renews) {
      renewed.put(job, delivery);
    }
    pending
        .computeIfAbsent(delivery.place(), _ -> new ArrayList<>())
        .add(new Ack(delivery, verb, false, nowNanos, nowNanos, Outcome.UNKNOWN));
  }

  private void answered(Map<TopicIdPartition, Set<Long>> offsets, @Nullable Exception failure) {
    Outcome outcome =
        failure == null
            ? Outcome.DONE
            : failure instanceof InvalidRecordStateException ? Outcome.REFUSED : Outcome.UNKNOWN;
    offsets.forEach(
        (partition, all) ->
            all.forEach(offset -> answered(new Place(partition.partition(), offset), outcome)));
  }

  /** With two acknowledgments of one place on their way, neither's outcome is known. */
  private void answered(Place place, Outcome outcome) {
    List<Ack> waiting = pending.get(place);
    if (waiting == null || waiting.size() > 1) {
      return;
    }
    pending.remove(place);
    Ack sent = waiting.getFirst();
    settle(sent, outcome);
    if (outcome == Outcome.DONE) {
      history.progressed(group + " over Kafka", sent.sentNanos());
    } else {
      renewed.values().remove(sent.delivery());
    }
  }

  private void settle(Ack sent, Outcome outcome) {
    record.acks.add(
        new Ack(sent.delivery(), sent.verb(), false, sent.sentNanos(), history.nanos(), outcome));
  }

  private void hangUp(Duration patience) {
    try {
      consumer.close(patience);
    } catch (KafkaException _) {
      // It had no time to say goodbye, as if it had been killed.
    }
    pending.values().forEach(all -> record.acks.addAll(all));
    pending.clear();
    renewed.clear();
  }

  @Override
  protected void finish() {
    hangUp(TIMEOUT);
  }
}
