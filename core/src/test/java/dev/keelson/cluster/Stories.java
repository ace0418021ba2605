package dev.keelson.cluster;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.MetadataUpdate;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.record.RecordBatches;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimProducer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** What the simulator stories of this package have in common. */
public final class Stories {
  public static final CommandResult DONE = new CommandResult.Decided(List.of(Verdict.DONE));

  private Stories() {}

  public static Command createTopic(String name) {
    return new Command.CreateTopics(List.of(NewTopic.named(name)));
  }

  /** The list gets the answer when there is one. */
  public static List<CommandResult> submitAndCarryOn(SimNode via, Command command) {
    var results = new ArrayList<CommandResult>();
    via.<CommandResult>request(
        (core, reply) -> core.cluster().submit(Actor.KEELSON, command, reply),
        new CommandResult.Unknown(),
        results::add);
    return results;
  }

  public static SimNode controllerOf(Simulation cluster) {
    return cluster.leaderOf(Cluster.CONTROLLER_PARTITION);
  }

  public static List<SimNode> running(Simulation cluster) {
    return cluster.nodes().stream().filter(SimNode::isRunning).toList();
  }

  static List<Placement> partitionsOf(Simulation cluster) {
    List<Placement> all = cluster.metadata().placements();
    return all.subList(1, all.size());
  }

  public static long ledBy(Simulation cluster, SimNode node) {
    return partitionsOf(cluster).stream()
        .filter(p -> node.leadership(p.partitionId()) != null)
        .count();
  }

  public static List<SimProducer> load(Simulation cluster, double perSecondEach) {
    return partitionsOf(cluster).stream()
        .map(
            placement -> cluster.producer(placement.partitionId()).sendSteadily(perSecondEach, 100))
        .toList();
  }

  public static void stopAndExpectAllSaved(Simulation cluster, List<SimProducer> producers) {
    producers.forEach(SimProducer::stop);
    cluster.runFor(seconds(1));
    assertThat(producers).allMatch(p -> p.unsaved() == 0 && !p.timings().isEmpty());
  }

  /** Runs until the metadata has stood still for ten seconds, with no move under way. */
  static void awaitNoMoves(Simulation cluster) {
    awaitCoarsely(
        cluster,
        "the moves to end",
        () -> {
          long version = cluster.metadata().version();
          cluster.runFor(seconds(10));
          return version == cluster.metadata().version()
              && cluster.metadata().placements().stream().noneMatch(Placement::isMoving);
        });
  }

  /** For conditions that cost too much to ask each millisecond. */
  static void awaitCoarsely(Simulation cluster, String what, BooleanSupplier done) {
    cluster.await(
        what,
        () -> {
          cluster.runFor(millis(49));
          return done.getAsBoolean();
        });
  }

  /** Puts changes into the controller's log, as an earlier release could have decided them. */
  public static void commitUnchecked(Simulation cluster, LongFunction<List<Change>> atVersion) {
    cluster.runFor(seconds(3));
    SimNode controller = controllerOf(cluster);
    long version = controller.metadata().version();
    var delta = new MetadataUpdate.Delta(version + 1, version, atVersion.apply(version + 1));
    var batch = RecordBatches.build(new SimpleRecord(0, null, delta.encode()));
    requireNonNull(controller.leadership(Cluster.CONTROLLER_PARTITION)).append(batch, _ -> {});
    cluster.runFor(seconds(2));
  }

  /** Turns an empty stream into one from below level 6, whose producers' keys are not linked. */
  public static void unlinkProducerKeys(Simulation cluster, String stream) {
    Topic made = requireNonNull(cluster.metadata().topic(stream));
    var old =
        new Topic(
            made.name(),
            made.id(),
            made.partitionIds(),
            made.settings(),
            made.earlierCounts(),
            false);
    commitUnchecked(cluster, _ -> List.of(new Change.TopicPut(old)));
    assertThat(cluster.metadata().topic(stream)).isEqualTo(old);
  }
}
