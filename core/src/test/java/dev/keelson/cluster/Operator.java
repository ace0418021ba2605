package dev.keelson.cluster;

import static dev.keelson.loop.Nanos.seconds;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Recoveries.Outcome;
import dev.keelson.cluster.Recoveries.Scope;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.state.Payload;
import dev.keelson.raft.Entry;
import dev.keelson.raft.Raft;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.clients.SimBatches;
import dev.keelson.sim.clients.SimConsumer;
import dev.keelson.store.disk.SimDisk;
import dev.keelson.store.packing.PackedBytes;
import dev.keelson.store.segment.SetAsideFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;

/** Someone who recovers a simulated cluster, and sees whether that has worked. */
public record Operator(Simulation cluster) {
  public static final Actor ACTOR = new Actor("operator", "10.0.0.1", "http", 1);

  public Outcome tryToPlan(SimNode via, Scope scope) {
    var outcomes = new ArrayList<Outcome>();
    via.<Outcome>request(
        (core, reply) -> core.cluster().recoveries().plan(scope, reply),
        new Recoveries.Interrupted(),
        outcomes::add);
    cluster.await("a plan", () -> !outcomes.isEmpty());
    return outcomes.getFirst();
  }

  RecoveryPlan plan(SimNode via, Scope scope) {
    return ((Recoveries.Done) tryToPlan(via, scope)).plan();
  }

  public RecoveryPlan plan(SimNode via) {
    return plan(via, Scope.ALL);
  }

  /** Names the plan's absent nodes as lost. No time passes. The list gets the outcome. */
  public List<Outcome> begin(SimNode via, Scope scope, RecoveryPlan plan) {
    return begin(via, scope, plan, plan.absent());
  }

  public List<Outcome> begin(SimNode via, Scope scope, RecoveryPlan plan, List<Integer> lost) {
    cluster.history.hasBegunARecovery = true;
    var outcomes = new ArrayList<Outcome>();
    via.<Outcome>request(
        (core, reply) -> core.cluster().recoveries().carryOut(ACTOR, scope, plan.id(), lost, reply),
        new Recoveries.Interrupted(),
        outcomes::add);
    return outcomes;
  }

  public Outcome confirm(SimNode via, Scope scope, RecoveryPlan plan) {
    List<Outcome> outcomes = begin(via, scope, plan);
    cluster.await("the recovery to end", () -> !outcomes.isEmpty());
    return outcomes.getFirst();
  }

  /** Resumes cleanup at once, so that no pause hides what retention or compaction would do. */
  public RecoveryPlan recover(SimNode via, Scope scope) {
    RecoveryPlan plan = recoverWithoutResuming(via, scope);
    if (plan.pausesCleanup()) {
      resumeCleanup(via);
    }
    return plan;
  }

  public RecoveryPlan recoverWithoutResuming(SimNode via, Scope scope) {
    RecoveryPlan plan = plan(via, scope);
    assertThat(confirm(via, scope, plan)).isInstanceOf(Recoveries.Done.class);
    return plan;
  }

  public RecoveryPlan recover(SimNode via) {
    return recover(via, Scope.ALL);
  }

  /** Gives the word that the recovered settings are right. */
  public void resumeCleanup(SimNode via) {
    assertThat(cluster.submit(via, PausedCleanup.RESUME)).isInstanceOf(CommandResult.Decided.class);
  }

  /** Publishes at the leader, and runs until the message is saved. */
  public void save(String stream, String text) {
    Publish publish = cluster.publish(cluster.leaderOf(stream), stream, text);
    cluster.await("an answer to " + text, publish::isAnswered);
    assertThat(publish.isSaved()).as("%s got %s", text, publish.outcome()).isTrue();
  }

  /** All of a stream whose batches have one message each. */
  public NavigableMap<Long, String> readByOffset(String stream) {
    var texts = new TreeMap<Long, String>();
    var reader =
        new SimConsumer(
                cluster,
                cluster.partitionOf(stream),
                batch ->
                    SimBatches.texts(batch)
                        .forEach(text -> texts.put(SimBatches.offsetOf(batch), text)))
            .start();
    cluster.await("a reader to reach the end of " + stream, reader::isAtEnd);
    reader.stop();
    return texts;
  }

  /** Runs until all nodes, which must be running, agree on the metadata, and every slot votes. */
  public void awaitWhole() {
    cluster.awaitReady();
    cluster.await("every replica to vote", () -> cluster.nodes().stream().allMatch(this::isWhole));
    cluster.runFor(seconds(1));
  }

  private boolean isWhole(SimNode node) {
    Metadata metadata = node.metadata();
    if (metadata.version() != cluster.metadata().version()) {
      return false;
    }
    for (Placement placement : metadata.placements()) {
      ReplicaSlot slot = placement.slotOf(node.id());
      Raft raft = node.core().raftOf(placement.partitionId());
      if (slot != null
          && (raft == null
              || placement.isMoving()
              || raft.leader() == Raft.NOBODY
              || !raft.isVoter()
              || raft.self() != slot.member(node.store().incarnation()))) {
        return false;
      }
    }
    return true;
  }

  /** Runs until the nodes that run have gone through all that they have set aside. */
  public void awaitReturns() {
    cluster.runFor(seconds(1));
    cluster.await(
        "the set-aside messages to be returned",
        () -> cluster.nodes().stream().noneMatch(SimNode::isReturningMessages));
  }

  /** What the stream's returned streams have of its first partition, once all has been returned. */
  public List<String> returnedOf(String stream) {
    awaitReturns();
    Topic origin = cluster.metadata().topic(stream);
    return ReturnedStreams.allIn(cluster.metadata()).stream()
        .filter(
            topic -> Objects.equals(origin, ReturnedStreams.originOf(topic, cluster.metadata())))
        .flatMap(topic -> readAll(topic.partitionId(0)).stream())
        .toList();
  }

  /** All that a reader can get of a stream: its own messages, and then the returned ones. */
  public List<String> readWithReturned(String stream) {
    List<String> returned = returnedOf(stream);
    return Stream.concat(cluster.readAll(stream).stream(), returned.stream()).toList();
  }

  public List<String> readAll(long partitionId) {
    var texts = new ArrayList<String>();
    var reader =
        new SimConsumer(cluster, partitionId, batch -> texts.addAll(SimBatches.texts(batch)))
            .start();
    cluster.await("a reader to reach the end of s" + partitionId, reader::isAtEnd);
    reader.stop();
    return texts;
  }

  /** The messages in a node's set-aside files, in the order of their offsets. */
  public static List<String> setAsideOn(SimNode node) {
    return inFiles(node, ".set-aside-");
  }

  /** The messages that a node has kept because a leader lacked them. */
  public static List<String> discardedOn(SimNode node) {
    return inFiles(node, ".discarded-");
  }

  private static List<String> inFiles(SimNode node, String kind) {
    var entries = new ArrayList<Entry>();
    node.disk()
        .contents()
        .forEach(
            (name, contents) -> {
              SetAsideFile file = name.contains(kind) ? SetAsideFile.named(name) : null;
              if (file != null && file.log() != Cluster.CONTROLLER_PARTITION) {
                file.read(contents, entries::add);
              }
            });
    return entries.stream()
        .map(entry -> Payload.batch(entry.payload()))
        .sorted(Comparator.comparingLong(SimBatches::offsetOf))
        .flatMap(batch -> SimBatches.texts(batch).stream())
        .toList();
  }

  /** Spoils a byte of the text, which must be in a file of that kind. */
  public static void damage(SimDisk disk, SimDisk.Kind kind, String text) {
    atText(disk, kind, text, disk::spoilByte);
  }

  public static void flipABit(SimDisk disk, SimDisk.Kind kind, String text) {
    atText(disk, kind, text, disk::flipBit);
  }

  private static void atText(
      SimDisk disk, SimDisk.Kind kind, String text, ObjIntConsumer<String> change) {
    for (String file : disk.files(kind)) {
      ByteBuffer contents = Objects.requireNonNull(disk.contents().get(file));
      int at =
          kind == SimDisk.Kind.SEGMENT
              ? PackedBytes.placeOf(text, file, contents)
              : ISO_8859_1.decode(contents.duplicate()).toString().indexOf(text);
      if (at >= 0) {
        change.accept(file, at);
        return;
      }
    }
    throw new AssertionError("no file has " + text);
  }

  public static RecoveryPlan.Partition partOf(RecoveryPlan plan, String stream) {
    return plan.partitions().stream()
        .filter(each -> Objects.equals(each.stream(), stream))
        .findFirst()
        .orElseThrow();
  }
}
