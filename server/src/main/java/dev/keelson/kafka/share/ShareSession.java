package dev.keelson.kafka.share;

import dev.keelson.cluster.metadata.QueueSettings;
import dev.keelson.cluster.metadata.Quota;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.Countdown;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.window.Holder;
import dev.keelson.queue.Acknowledgment;
import dev.keelson.queue.QueueOutcome;
import dev.keelson.queue.Queues;
import dev.keelson.queue.Taken;
import dev.keelson.queue.directory.QueueErrors;
import dev.keelson.quota.QuotaMeter;
import dev.keelson.record.Refusal;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ShareRequestMetadata;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** One member's share session at this node: where it asks for jobs, and which ones it holds. */
final class ShareSession {
  private static final Refusal NO_REFUSAL = new Refusal(Errors.NONE, "");

  private static final int OWN_BYTES = 2048;
  private static final int PARTITION_BYTES = 256;
  private static final int RANGE_BYTES = 112;

  /** A partition's ID, or else why the client cannot use it. */
  record Resolved(long partitionId, Errors error) {}

  final String group;
  final Holder holder;
  private final ShareSessions shared;
  private final Loop loop;
  private final Queues queues;
  private final String member;

  /** It keeps those that cannot be used too, since a client names each only once. */
  private final Set<SharePartition> partitions = new LinkedHashSet<>();

  /** By partition ID. It outlasts the partition's place above, as the acknowledgments do. */
  private final Map<Long, HeldJobs> held = new HashMap<>();

  /**
   * The leader epoch that the client was last told of, for the partitions from which it was sent
   * away.
   */
  private final Map<SharePartition, Integer> sentAway = new HashMap<>();

  private final QuotaMeter quota;

  /** No job is locked until then, so that the user's connections take turns at its quota. */
  private long paidAtNanos;

  private int nextEpoch = ShareRequestMetadata.nextEpoch(ShareRequestMetadata.INITIAL_EPOCH);
  private long chargedBytes;
  private boolean isClosed;

  ShareSession(ShareSessions shared, Loop loop, QuotaMeter quota, String group, String member) {
    this.quota = quota;
    paidAtNanos = loop.nanos() + quota.debtNanos(Quota.CONSUMER_BYTE_RATE);
    this.shared = shared;
    this.loop = loop;
    this.group = group;
    this.member = member;
    queues = shared.directory().queues();
    holder = new Holder(loop.random().nextLong(), shared.routing().self());
    recharge();
  }

  boolean isOf(String askedGroup, String askedMember) {
    return !isClosed && group.equals(askedGroup) && member.equals(askedMember);
  }

  boolean isClosed() {
    return isClosed;
  }

  /** False if this is not the epoch that comes next. */
  boolean advance(int epoch) {
    boolean isNext = epoch == nextEpoch;
    nextEpoch = isNext ? ShareRequestMetadata.nextEpoch(epoch) : nextEpoch;
    return isNext;
  }

  Set<SharePartition> partitions() {
    return partitions;
  }

  int lockMillis() {
    return QueueSettings.of(shared.routing().metadata(), group).lockMillis();
  }

  /** False if the session has grown, and there is no room for that. */
  boolean update(Collection<SharePartition> added, Collection<SharePartition> forgotten) {
    long beforeBytes = chargedBytes;
    partitions.addAll(added);
    for (SharePartition each : forgotten) {
      Topic topic = topicOf(each);
      sentAway.remove(each);
      if (partitions.remove(each) && topic != null) {
        releaseIfMoved(topic.partitionId(each.number()));
      }
    }
    recharge();
    return chargedBytes <= beforeBytes + 16 * PARTITION_BYTES || !shared.room().isFull();
  }

  private void recharge() {
    long bytes =
        isClosed ? 0 : OWN_BYTES + (long) PARTITION_BYTES * (partitions.size() + held.size());
    for (HeldJobs own : held.values()) {
      bytes += (long) RANGE_BYTES * own.ranges();
    }
    if (bytes != chargedBytes) {
      shared.room().charge(bytes - chargedBytes);
      chargedBytes = bytes;
    }
  }

  private @Nullable Topic topicOf(SharePartition partition) {
    return shared.routing().topic(null, partition.topicId());
  }

  boolean exists(SharePartition partition) {
    Topic topic = topicOf(partition);
    return topic != null && topic.partitionId(partition.number()) >= 0;
  }

  Resolved resolve(Call call, SharePartition partition) {
    Topic topic = topicOf(partition);
    if (topic == null) {
      return new Resolved(
          -1, Routing.unknownTopic(call.isMetadataConfirmed(), partition.topicId()));
    } else if (!call.may(AclOperation.READ, ResourceType.TOPIC, topic.name())
        || topic.settings().internal()) {
      return new Resolved(-1, Errors.TOPIC_AUTHORIZATION_FAILED);
    }
    long id = topic.partitionId(partition.number());
    return new Resolved(
        id, id < 0 ? Routing.unknownPartition(call.isMetadataConfirmed()) : Errors.NONE);
  }

  boolean mayStillRead(Call call) {
    return call.may(AclOperation.READ, ResourceType.GROUP, group);
  }

  void onSent(Taken.Jobs jobs) {
    HeldJobs own = held.computeIfAbsent(jobs.partitionId(), _ -> new HeldJobs());
    own.at(loop.nanos());
    long untilNanos = loop.nanos() + Nanos.millis(jobs.lockMillis());
    jobs.locked().forEach(range -> own.add(range.firstOffset(), range.lastOffset(), untilNanos));
    recharge();
  }

  void chargeJobs(int bytes) {
    if (bytes > 0) {
      paidAtNanos = loop.nanos() + quota.chargeJobs(bytes);
    }
  }

  /** For how much longer the jobs that it was sent are unpaid for. A quota may have been lifted. */
  long debtNanos() {
    return Math.clamp(paidAtNanos - loop.nanos(), 0, quota.debtNanos(Quota.CONSUMER_BYTE_RATE));
  }

  /** Notes that the client is sent to this epoch's leader. False if it has been, and has stayed. */
  boolean sendAway(SharePartition partition, int leaderEpoch) {
    return !Objects.equals(sentAway.put(partition, leaderEpoch), leaderEpoch);
  }

  boolean holdsAnyIn(long partitionId) {
    HeldJobs own = held.get(partitionId);
    return own != null && !own.at(loop.nanos()).isEmpty();
  }

  /** Carries them to their partitions' leaders, wherever those are now. */
  void acknowledge(
      Call call,
      Map<SharePartition, Acknowledgments> all,
      Consumer<Map<SharePartition, Refusal>> done) {
    Map<SharePartition, Refusal> results = new TreeMap<>();
    var parts =
        new Countdown(
            () -> {
              recharge();
              done.accept(results);
            });
    all.forEach(
        (partition, some) -> {
          Resolved resolved = resolve(call, partition);
          if (resolved.error != Errors.NONE) {
            results.put(partition, Refusal.of(resolved.error));
          } else if (some.isMalformed()) {
            results.put(partition, refusalOf(QueueOutcome.Reason.MALFORMED));
          } else {
            // Before the outcome, since the client sends no acknowledgment twice.
            noteFinished(resolved.partitionId, some);
            parts.begin();
            queues.acknowledge(
                group,
                resolved.partitionId,
                holder,
                some.ranges(),
                outcome -> {
                  if (!(outcome instanceof QueueOutcome.Refused)) {
                    noteRenewed(resolved.partitionId, some);
                  }
                  results.put(partition, refusalOf(outcome));
                  call.attempt(parts::end);
                });
          }
        });
    parts.seal();
  }

  private void noteFinished(long partitionId, Acknowledgments sent) {
    HeldJobs own = held.get(partitionId);
    for (Acknowledgment range : sent.ranges()) {
      if (own != null && range.kind() != Acknowledgment.Kind.RENEW) {
        own.remove(range.firstOffset(), range.lastOffset());
      }
    }
  }

  private void noteRenewed(long partitionId, Acknowledgments sent) {
    HeldJobs own = held.get(partitionId);
    for (Acknowledgment range : sent.ranges()) {
      if (own != null && range.kind() == Acknowledgment.Kind.RENEW) {
        own.renew(
            range.firstOffset(), range.lastOffset(), loop.nanos() + Nanos.millis(lockMillis()));
      }
    }
  }

  private static Refusal refusalOf(QueueOutcome.Reason reason) {
    return new Refusal(QueueErrors.of(new QueueOutcome.Refused(reason)), reason.message());
  }

  private static Refusal refusalOf(QueueOutcome outcome) {
    return switch (outcome) {
      case QueueOutcome.Done _ -> NO_REFUSAL;
      case QueueOutcome.Refused(var reason) -> refusalOf(reason);
      case QueueOutcome.Unknown _ ->
          new Refusal(QueueErrors.of(outcome), "The acknowledgments may or may not be saved.");
    };
  }

  /**
   * Java's client leaves a partition that it finds to have another leader, and drops the
   * acknowledgments that it had for it. So those jobs need not wait for their locks to run out. A
   * member whose assignment has changed leaves partitions too, but still acknowledges.
   */
  private void releaseIfMoved(long partitionId) {
    if (holdsAnyIn(partitionId) && shared.routing().otherLeaderOf(partitionId) != null) {
      held.remove(partitionId);
      queues.release(group, partitionId, holder, _ -> {});
    }
  }

  /** Releases all that the member holds. */
  void close(Runnable done) {
    var releases =
        new Countdown(
            () -> {
              queues.endSession(holder);
              done.run();
            });
    for (long partitionId : held.keySet()) {
      releases.begin();
      queues.release(group, partitionId, holder, _ -> releases.end());
    }
    isClosed = true;
    held.clear();
    partitions.clear();
    sentAway.clear();
    recharge();
    releases.seal();
  }
}
