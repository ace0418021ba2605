package dev.keelson.sim;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.archive.SimBucket;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.History;
import dev.keelson.cluster.archive.RestoreResult;
import dev.keelson.cluster.archive.Restores;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.logging.LogDiversion;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.partition.ReadResult;
import dev.keelson.peer.FoundingResult;
import dev.keelson.peer.node.Peers;
import dev.keelson.sim.checks.ArchiveChecker;
import dev.keelson.sim.checks.ResponseChecker;
import dev.keelson.sim.checks.RunHistory;
import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.clients.SimBatches;
import dev.keelson.sim.clients.SimConsumer;
import dev.keelson.sim.clients.SimProducer;
import dev.keelson.sim.network.SimNetwork;
import dev.keelson.store.disk.SimDisk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of production nodes for a scripted test to act on. Every {@link Invariant} is checked
 * all along. Methods that take a stream's name act on its first partition, which is usually its
 * only one.
 */
public final class Simulation {
  /** No wall clock is ever further out than this. */
  public static final long MAX_CLOCK_ERROR_MILLIS = 86_400_000;

  /** How long anything that must happen is waited for. */
  private static final long PATIENCE_NANOS = seconds(180);

  public final Setup setup;
  public final Scheduler scheduler;
  public final SimLoop world;
  public final Trace trace;
  public final RunHistory history;

  /** Whether publishes go through the front door, as in random runs, or straight to partitions. */
  public boolean usesFrontDoor;

  private long aloneUntilNanos;

  /**
   * Of {@link #read}. Its checks are of the stored log, so a run with transactions must read that.
   */
  public Isolation isolation = Isolation.MESSAGES;

  private final SimNetwork network;
  private final String backupUrl;
  private final @Nullable SimBucket bucket;

  /** Whether its clients' streams may be deleted for a while. */
  public boolean hidesStreams;

  private final List<SimNode> nodes = new ArrayList<>();
  private final Map<String, Long> streams = new HashMap<>();
  private final List<Consumer<SimNode>> startListeners = new ArrayList<>();
  private Metadata newestMetadata;
  private long processes;
  private long producers;
  private boolean isFounded;

  Simulation(Setup setup) {
    this.setup = setup;
    scheduler = new Scheduler(setup.seed);
    world = new SimLoop(scheduler);
    trace = new Trace(scheduler, setup.trace);
    Simulation old = setup.destroyed;
    backupUrl = old == null ? "sim://bucket" : old.urlOfBackup();
    history = old == null ? new RunHistory(nodes) : old.history.movedTo(nodes);
    if (old != null) {
      scheduler.runFor(old.nanos());
      streams.putAll(old.streams);
      processes = old.processes;
      producers = old.producers;
    }
    network = new SimNetwork(scheduler);
    bucket = setup.hasArchive ? new SimBucket(scheduler) : null;
    if (bucket != null) {
      setup.prepareBucket.accept(bucket);
    }
    while (nodes.size() < setup.nodes) {
      addNode();
    }
    newestMetadata = nodes.getFirst().metadata();
    if (setup.hasArchive) {
      ArchiveChecker.watch(this);
    }
  }

  /** A cluster that has formed, with every default. */
  public static Simulation ofNodes(int count) {
    return setup(count).start();
  }

  public static Setup setup(int nodes) {
    return new Setup(nodes);
  }

  /** Creates a stream with three replicas, or one on each node if there are fewer. */
  public Simulation withStream(String name) {
    return withTopics(List.of(NewTopic.named(name)));
  }

  public Simulation withStream(String name, int replicas) {
    return withTopics(List.of(new NewTopic(name, 1, replicas, TopicSettings.DEFAULT)));
  }

  /** Creates streams whose names are {@code prefix} and a number, from 0. */
  public Simulation withStreams(String prefix, int count) {
    var topics = new ArrayList<NewTopic>();
    while (topics.size() < count) {
      topics.add(NewTopic.named(prefix + topics.size()));
    }
    return withTopics(topics);
  }

  /** Creates topics, and runs until every node that is running knows who leads each partition. */
  public Simulation withTopics(List<NewTopic> topics) {
    SimNode via = anyNode();
    CommandResult result = submit(via, new Command.CreateTopics(topics));
    if (!result.equals(
        new CommandResult.Decided(Collections.nCopies(topics.size(), Verdict.DONE)))) {
      throw new AssertionError("the topics were not created: " + result);
    }
    for (NewTopic wanted : topics) {
      Topic topic = Objects.requireNonNull(via.metadata().topic(wanted.name()));
      streams.put(topic.name(), topic.partitionId(0));
      for (long partitionId : topic.partitionIds()) {
        for (SimNode node : nodes) {
          if (!knowsLeader(node, partitionId)) {
            await(
                node + " to hear who leads s" + partitionId, () -> knowsLeader(node, partitionId));
          }
        }
      }
    }
    return this;
  }

  private static boolean knowsLeader(SimNode node, long partitionId) {
    if (!node.isRunning()) {
      return true;
    }
    var leader = node.core().cluster().leaderOf(partitionId);
    return leader != null && leader.epoch() > 0;
  }

  /** Runs until every node that is running is ready, and knows of all the others. */
  public Simulation awaitReady() {
    for (SimNode node : nodes) {
      await(
          node + " to be ready",
          () ->
              !node.isRunning()
                  || (node.core().cluster().isReady()
                      && node.metadata().nodes().size() >= nodes.size()));
    }
    return this;
  }

  /** Starts a node with an empty disk and the next id. */
  public SimNode addNode() {
    return addNodeOnMachine(nodes.size() + 1);
  }

  /** Each node is at first on the machine with its own number. */
  public SimNode addNodeOnMachine(int machine) {
    var node = new SimNode(this, nodes.size() + 1, machine);
    nodes.add(node);
    node.start();
    return node;
  }

  /** Starts an empty node in the place of {@code old}, whose process is left as it is. */
  public SimNode replaceOnMachine(SimNode old, int machine) {
    var node = new SimNode(this, old.id(), machine);
    nodes.set(old.id() - 1, node);
    node.tamper(SimDisk::wipe);
    node.start();
    return node;
  }

  /** Stops a node, and gives it and its disk the addresses of another machine. */
  public void readdress(SimNode node, int machine) {
    node.crash();
    node.moveTo(machine);
  }

  /** A process, not yet started, that has the id of one of the nodes but is on another machine. */
  public SecondProcess secondProcessOf(SimNode node, int machine) {
    return new SecondProcess(this, node.id(), machine);
  }

  /** Processes that start from now on have as many seeds as before, but from this id on. */
  public void useSeedsFrom(int id) {
    setup.firstSeed = id;
  }

  public SimNode node(int id) {
    return nodes.get(id - 1);
  }

  public List<SimNode> nodes() {
    return Collections.unmodifiableList(nodes);
  }

  /** The nodes in the same rack as this one, itself included. */
  public List<SimNode> rackOf(SimNode member) {
    return nodes.stream().filter(node -> node.rack().equals(member.rack())).toList();
  }

  /** Cuts these nodes off from all others, though not from each other, until the network heals. */
  public void cutOff(List<SimNode> side) {
    nodes.stream()
        .filter(node -> !side.contains(node))
        .forEach(node -> side.forEach(node::cutFrom));
  }

  public boolean hasArchive() {
    return bucket != null;
  }

  public SimBucket bucket() {
    return Objects.requireNonNull(bucket, "the cluster has no archive");
  }

  public SimNetwork network() {
    return network;
  }

  /** The id of a topic's first partition. */
  public long partitionOf(String name) {
    return streams.computeIfAbsent(
        name, _ -> Objects.requireNonNull(metadata().topic(name), "no such topic").partitionId(0));
  }

  /** Has {@link #partitionOf} look the name up again, since another stream has it now. */
  public void forgetName(String name) {
    streams.remove(name);
  }

  /**
   * The newest metadata that any node has been seen to have. A recovery that every node has
   * forgotten does not count, however far its version jumped.
   */
  public Metadata metadata() {
    long history = History.idOf(newestMetadata);
    if (history > 0
        && nodes.stream()
            .allMatch(node -> node.isRunning() && History.idOf(node.metadata()) != history)) {
      newestMetadata = nodes.getFirst().metadata();
    }
    for (SimNode node : nodes) {
      if (node.isRunning() && node.metadata().version() >= newestMetadata.version()) {
        newestMetadata = node.metadata();
      }
    }
    return newestMetadata;
  }

  /** The node that leads the stream's first partition. If none does, runs until one does. */
  public SimNode leaderOf(String name) {
    return leaderOf(partitionOf(name));
  }

  public SimNode leaderOf(long partitionId) {
    await("s" + partitionId + " to have a leader", () -> currentLeaderOf(partitionId) != null);
    return Objects.requireNonNull(currentLeaderOf(partitionId));
  }

  /** The running node with the newest leadership, or null. No time passes. */
  public @Nullable SimNode currentLeaderOf(long partitionId) {
    SimNode leader = null;
    int epoch = 0;
    for (SimNode node : nodes) {
      LeaderHandle leadership = node.leadership(partitionId);
      if (leadership != null && leadership.epoch() > epoch) {
        leader = node;
        epoch = leadership.epoch();
      }
    }
    return leader;
  }

  /** The nodes that have a replica slot, the preferred leader first. */
  public List<SimNode> replicasOf(String name) {
    var placement = Objects.requireNonNull(metadata().placement(partitionOf(name)));
    return placement.replicas().stream().map(this::node).toList();
  }

  /** The nodes of each set of voters that is in force for the partition now, or is about to be. */
  public List<List<Integer>> votersOf(long partitionId) {
    return history.of(partitionId).votersInPlay().stream()
        .map(voters -> voters.stream().map(ReplicaSlot::nodeOf).toList())
        .toList();
  }

  public List<SimNode> followersOf(String name) {
    SimNode leader = leaderOf(name);
    return replicasOf(name).stream().filter(node -> !node.equals(leader)).toList();
  }

  /** How many terms have had a leader, counting the first, and a leader that re-elects itself. */
  public int electionsOf(String name) {
    return history.of(partitionOf(name)).elections();
  }

  /** Publishes with no producer ID, at the leader or, if there is none, at any node. */
  public Publish publish(String name, String text) {
    return publish(entranceTo(partitionOf(name)), name, null, text);
  }

  public Publish publish(SimNode via, String name, String text) {
    return publish(via, name, null, text);
  }

  public Publish publish(
      SimNode via, String name, Publish.@Nullable Sequence sequence, String text) {
    var publish = new Publish(this, partitionOf(name), sequence, 1);
    publish.send(via, List.of(text.getBytes(UTF_8)));
    return publish;
  }

  /** An idempotent producer that retries until its messages are saved. */
  public SimProducer producer(String name) {
    return producer(partitionOf(name));
  }

  public SimProducer producer(long partitionId) {
    return new SimProducer(this, partitionId, newProducerId());
  }

  public long newProducerId() {
    return ++producers;
  }

  /** Reads at the leader all that is saved and still kept. It takes a little simulated time. */
  public List<String> readAll(String name) {
    var texts = new ArrayList<String>();
    var reader =
        new SimConsumer(this, partitionOf(name), batch -> texts.addAll(SimBatches.texts(batch)));
    reader.start();
    await("a reader to reach the end of " + name, reader::isAtEnd);
    reader.stop();
    return texts;
  }

  /** Reads once through a node, and checks the answer before {@code done} gets it. */
  public void read(
      SimNode via,
      long partitionId,
      long offset,
      int maxBytes,
      long waitNanos,
      Consumer<ReadResult> done) {
    ResponseChecker answers = history.of(partitionId).answers;
    long endAtCall = answers.endOffset();
    via.<ReadResult>request(
        (core, reply) ->
            core.partitions().read(partitionId, offset, maxBytes, waitNanos, isolation, reply),
        new ReadResult.Unavailable(),
        result -> {
          answers.checkRead(offset, endAtCall, result);
          answers.checkEndIsCurrent(endAtCall, result);
          done.accept(result);
        });
  }

  /** Asks the partition's leader to move its start forward. */
  public void trimBefore(long partitionId, long offset) {
    SimNode leader = currentLeaderOf(partitionId);
    LeaderHandle leadership = leader == null ? null : leader.leadership(partitionId);
    if (leader != null && leadership != null) {
      history.of(partitionId).settings.trimAskedFor(offset);
      leader.loop().execute(() -> leadership.trimBefore(offset, _ -> {}));
    }
  }

  /** Has the controller carry out a command, and runs until there is an answer. */
  public CommandResult submit(Command command) {
    return submit(anyNode(), command);
  }

  public CommandResult submit(SimNode via, Command command) {
    var results = new ArrayList<CommandResult>();
    via.<CommandResult>request(
        (core, reply) -> core.cluster().submit(Actor.KEELSON, command, reply),
        new CommandResult.Unknown(),
        results::add);
    await("an answer from the controller", () -> !results.isEmpty());
    return results.getFirst();
  }

  public long nanos() {
    return scheduler.nanos();
  }

  public void runFor(long durationNanos) {
    runUntil(() -> false, durationNanos);
  }

  /** Asks {@code done} after every event, so it should be cheap. False if the time ran out. */
  public boolean runUntil(BooleanSupplier done, long limitNanos) {
    return ScopedValue.where(LogDiversion.CURRENT, trace)
        .call(() -> scheduler.runUntil(done, limitNanos));
  }

  /** Runs the task once, within 0.1 ms of when the condition first holds. */
  public void when(BooleanSupplier condition, Runnable task) {
    if (condition.getAsBoolean()) {
      task.run();
    } else {
      after(100_000, () -> when(condition, task));
    }
  }

  /** Runs until {@code done}, which is asked each millisecond, or fails after some minutes. */
  public void await(String what, BooleanSupplier done) {
    long deadlineNanos = nanos() + PATIENCE_NANOS;
    while (!done.getAsBoolean()) {
      if (nanos() >= deadlineNanos) {
        throw new AssertionError("waited in vain for " + what);
      }
      runFor(millis(1));
    }
  }

  /** Runs {@code task} later, outside any node's cycle. */
  public void after(long delayNanos, Runnable task) {
    scheduler.after(
        delayNanos,
        () -> {
          if (nanos() < aloneUntilNanos && delayNanos > 0) {
            scheduler.after(aloneUntilNanos - nanos(), task);
          } else {
            task.run();
          }
        });
  }

  /** Runs only the nodes. The clients' timers wait, and every fault stays as it is. */
  public void leaveAloneFor(long nanos) {
    aloneUntilNanos = nanos() + nanos;
    runFor(nanos);
  }

  /** Tells {@code listener} of each process that is running now, and of each that starts later. */
  public void onEachProcess(Consumer<SimNode> listener) {
    startListeners.add(listener);
    observed(() -> nodes.stream().filter(SimNode::isRunning).forEach(listener));
  }

  public void onMoment(Moment.Listener listener) {
    history.onMoment(listener);
  }

  /** Equal for two runs only if every frame of theirs was the same, and sent at the same time. */
  public long fingerprint() {
    return 31 * network.fingerprint() + scheduler.eventCount();
  }

  /** The node to which a client with current metadata would send its requests. */
  public SimNode entranceTo(long partitionId) {
    SimNode leader = currentLeaderOf(partitionId);
    return leader != null ? leader : anyNode();
  }

  SimNode anyNode() {
    for (SimNode node : nodes) {
      if (node.isRunning() && !node.loop().isPaused()) {
        return node;
      }
    }
    return nodes.stream().filter(SimNode::isRunning).findFirst().orElse(nodes.getFirst());
  }

  public long wallMillis() {
    return world.wallMillis();
  }

  long nextProcessId() {
    return ++processes;
  }

  /** As {@code keelson init} through this node. Runs until there is an answer. */
  public FoundingResult init(SimNode via) {
    var results = new ArrayList<FoundingResult>();
    via.<FoundingResult>request(
        (core, reply) -> core.peers().found(Peers.LISTEN_FOR_MEMBERS_NANOS, reply),
        new FoundingResult.NotYet("the node is down"),
        results::add);
    await("an answer to init", () -> !results.isEmpty());
    return results.getFirst();
  }

  /** As {@code keelson init --restore}, through any node that runs, until it has an outcome. */
  public RestoreResult restore() {
    return restore((restores, reply) -> restores.restoreCluster(backupUrl, 0, reply));
  }

  /** Beside the folder of a cluster from which this one was restored, its own must be named. */
  private String urlOfBackup() {
    Simulation parent = setup.destroyed;
    if (parent == null) {
      return backupUrl;
    }
    Set<String> earlier = parent.foldersWithMetadata();
    return foldersWithMetadata().stream()
        .filter(folder -> !earlier.contains(folder))
        .map(folder -> "sim://bucket/" + folder)
        .findFirst()
        .orElse(backupUrl);
  }

  private Set<String> foldersWithMetadata() {
    return bucket().objects.keySet().stream()
        .filter(key -> key.contains("/metadata/") && !key.contains("/cut-"))
        .map(key -> key.substring(0, key.indexOf('/')))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  public RestoreResult restore(BiConsumer<Restores, Consumer<RestoreResult>> order) {
    var results = new ArrayList<RestoreResult>();
    for (long deadlineNanos = nanos() + PATIENCE_NANOS; nanos() < deadlineNanos; ) {
      results.clear();
      await("a node to run", () -> nodes.stream().anyMatch(SimNode::isRunning));
      nodes.stream()
          .filter(SimNode::isRunning)
          .findFirst()
          .orElseThrow()
          .<RestoreResult>request(
              (core, reply) -> order.accept(core.restores(), reply),
              new RestoreResult.Running("", "the node is down"),
              results::add);
      await("an answer to the order to restore", () -> !results.isEmpty());
      if (!(results.getFirst() instanceof RestoreResult.Running)) {
        break;
      }
    }
    return results.getFirst();
  }

  /** The operator of a new cluster, who repeats the order until it has succeeded once. */
  private void found(Peers firstSeed) {
    if (!isFounded) {
      firstSeed.found(
          0,
          result -> {
            isFounded |= result instanceof FoundingResult.Member;
            found(firstSeed);
          });
    }
  }

  void started(SimNode node) {
    if (setup.founds && node.id() == setup.firstSeed) {
      found(node.core().peers());
    }
    startListeners.forEach(listener -> listener.accept(node));
  }

  /** Runs production code that is called directly, not from an event. */
  void observed(Runnable code) {
    ScopedValue.where(LogDiversion.CURRENT, trace).run(code);
  }
}
