package dev.keelson.mqtt;

import dev.keelson.access.Accounts;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.door.FrontDoor;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Loops;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.mqtt.deliver.MovedKeySearch;
import dev.keelson.mqtt.deliver.PageRoom;
import dev.keelson.mqtt.deliver.Sources;
import dev.keelson.mqtt.feed.Feeds;
import dev.keelson.mqtt.feed.PageMaker;
import dev.keelson.mqtt.publish.Inflow;
import dev.keelson.mqtt.publish.SpareProducers;
import dev.keelson.mqtt.publish.StreamCreator;
import dev.keelson.mqtt.publish.Wills;
import dev.keelson.mqtt.state.KeptSessions;
import dev.keelson.mqtt.state.MqttState;
import dev.keelson.mqtt.state.SessionDesk;
import dev.keelson.mqtt.topic.KnownRules;
import dev.keelson.mqtt.topic.TopicMap;
import dev.keelson.partition.Partitions;
import dev.keelson.peer.transport.PeerRpc;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a node's MQTT connections share. Every node has one, for its part of the state. */
public final class MqttBroker {
  /**
   * The node, as the broker needs it. {@code rpcs} gives each loop's way to other nodes. {@code
   * accounts} is null if nobody signs in.
   */
  public record Parts(
      Loop control,
      Function<Loop, PeerRpc> rpcs,
      Partitions partitions,
      Cluster cluster,
      FrontDoor door,
      @Nullable Accounts accounts,
      Executor workers) {}

  final TopicMap topics;
  final long rulesDigest;
  final KnownRules rules;
  final RulesAnnouncement announcement;
  final OpenedPartitions opened;
  final Inflow.Shared inflows;
  final Sources sources;
  final LongAdder delivered = new LongAdder();
  final SpareProducers spareProducers = new SpareProducers();
  final LongAdder saved = new LongAdder();
  final LongAdder refused = new LongAdder();
  private final Parts parts;
  private final MqttState state;

  /**
   * Starts with no connection.
   *
   * @param messageBytes the heap for messages on their way in, as much for those on their way out,
   *     and twice as much for subscriptions
   * @param stateBytes the heap for the state that this node may come to keep
   */
  public MqttBroker(
      Parts parts, MqttSettings settings, MemoryAccount heap, long messageBytes, long stateBytes) {
    this.parts = parts;
    Loop control = parts.control();
    topics = settings.topics();
    rulesDigest = topics.digest();
    rules = new KnownRules(parts.cluster(), topics);
    announcement = new RulesAnnouncement(parts, rules);
    opened = new OpenedPartitions(parts, announcement::hasNewRules);
    var creator = new StreamCreator(control, parts.cluster(), settings.newStreamPartitions());
    Loops loops = control.loops();
    Accounts accounts = parts.accounts();
    state =
        new MqttState(
            control,
            parts.rpcs(),
            parts.partitions(),
            parts.cluster(),
            new PageMaker(topics, parts.workers()),
            stateBytes,
            user -> accounts != null && !accounts.usesSomeTopic(user),
            user -> accounts != null && accounts.isRevokedByName(user),
            SavedSubscriptions::sharesIn,
            new Narrowing(parts.cluster(), topics, accounts));
    inflows =
        new Inflow.Shared(
            loops,
            parts.partitions().clock()::latestMillis,
            creator,
            state,
            heap.share(messageBytes));
    state.publishWillsWith(new Wills(inflows, parts.door(), rules, parts.accounts()));
    var feeds =
        new Feeds(
            loops,
            parts.cluster(),
            parts.partitions(),
            rules,
            parts.workers(),
            heap.share(messageBytes));
    sources =
        new Sources(
            loops,
            parts.cluster(),
            state.settled(),
            parts.partitions(),
            parts.door().barrier(),
            topics,
            rules,
            feeds,
            new MovedKeySearch(loops, parts.cluster(), feeds),
            new PageRoom(control, feeds.memory()),
            state,
            heap.lastingShare(2 * messageBytes),
            new AtomicInteger());
  }

  /** Says that this node takes MQTT's connections. Call it before the node's loops start. */
  public void listen() {
    announcement.listens = true;
  }

  public Parts parts() {
    return parts;
  }

  public KeptSessions sessions() {
    return new SessionDesk(
        parts.control().loops(),
        state,
        contents -> SavedSubscriptions.describe(contents, metadata(), rules.history().inForce()));
  }

  public MqttState state() {
    return state;
  }

  /** The messages that clients have published, and that await their answers. */
  public MemoryAccount.Share publishMemory() {
    return inflows.memory();
  }

  public Sources sources() {
    return sources;
  }

  public long deliveredMessages() {
    return delivered.sum();
  }

  public long savedMessages() {
    return saved.sum();
  }

  public long refusedMessages() {
    return refused.sum();
  }

  /** The caller's loop. */
  Loop loop() {
    return parts.control().loops().current();
  }

  Metadata metadata() {
    return parts.cluster().metadata();
  }
}
