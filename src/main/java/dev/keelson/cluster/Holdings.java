package dev.keelson.cluster;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.store.Store;
import dev.keelson.stream.Assignment;
import dev.keelson.stream.Assignment.Seat;
import dev.keelson.stream.Hosting;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's replicas, and the note from which it restarts, in step with its metadata. A
 * replica is created at once, but deleted only when a restart could no longer bring its seat back.
 */
final class Holdings {
  private record Holding(Assignment assignment, long generation) {}

  private static final Logger LOG = LoggerFactory.getLogger(Holdings.class);
  private static final long REPORT_GAP_NANOS = Nanos.millis(20);

  private final int self;
  private final MetadataNote note;
  private final Hosting hosting;
  private final LocalCopy copy;
  private final ControllerClient client;
  private final Paced report;
  private final Runnable coReplicasChanged;

  /** What the metadata gives this node. */
  private final Map<Long, Holding> wanted = new TreeMap<>();

  /** How many seats of those streams each node has. */
  private final Int2IntCounterMap seatsByNode = new Int2IntCounterMap(0);

  /** The version that {@link #wanted} reflects, or -1 before the first. */
  private long wantedVersion = -1;

  private long savedVersion;
  private boolean reporting;

  Holdings(
      int self,
      Loop loop,
      Store store,
      Hosting hosting,
      LocalCopy copy,
      ControllerClient client,
      Runnable coReplicasChanged) {
    this.self = self;
    this.hosting = hosting;
    this.copy = copy;
    this.client = client;
    this.coReplicasChanged = coReplicasChanged;
    report = new Paced(loop, REPORT_GAP_NANOS, this::reportDeletions);
    note = new MetadataNote(loop, store, copy, this::deletionAsOfNow);
    copy.onChange(
        touched -> {
          if (touched.streams().stream().anyMatch(this::returnsOldSeat)) {
            LOG.warn(
                "A recovery of the controller has undone changes that this node had acted on."
                    + " It keeps its data, and rejoins every stream as a learner.");
            hosting.salvage().renewIncarnation();
          }
          touched.streams().forEach(this::refresh);
          wantedVersion = copy.version();
          note.save();
        });
  }

  /** Starts from the note, or from the cluster's first metadata if there is none. */
  void recover(Metadata first) {
    copy.replace(note.recover(first));
    deletionAsOfNow().run();
  }

  /** The other nodes with which this one shares a stream. */
  Set<Integer> coReplicas() {
    var nodes = new TreeSet<Integer>();
    seatsByNode.forEach((node, _) -> nodes.add(node));
    nodes.remove(self);
    return nodes;
  }

  /**
   * Whether the node is given a seat that it had lost, by a change that a recovery of the
   * controller has undone. The replica may have been deleted, and an empty one must not vote under
   * its name.
   */
  private boolean returnsOldSeat(long stream) {
    Placement placement = copy.metadata().placement(stream);
    Seat seat = placement == null ? null : placement.seatOf(self);
    Holding before = wanted.get(stream);
    return seat != null
        && seat.generation() <= wantedVersion
        && (before == null || before.generation() != seat.generation());
  }

  private void refresh(long stream) {
    Placement placement = copy.metadata().placement(stream);
    if (placement != null) {
      hosting.salvage().fence(stream, placement.recovery().version());
    }
    Holding holding = holdingOf(stream);
    Holding before = wanted.get(stream);
    if (Objects.equals(holding, before)) {
      return;
    }
    countSeats(before, -1);
    countSeats(holding, 1);
    if (holding == null) {
      wanted.remove(stream);
    } else {
      wanted.put(stream, holding);
      assign(holding.assignment());
    }
    coReplicasChanged.run();
  }

  private void countSeats(@Nullable Holding holding, int sign) {
    if (holding != null) {
      holding.assignment().seats().forEach(seat -> seatsByNode.addAndGet(seat.node(), sign));
      holding.assignment().leaving().forEach(seat -> seatsByNode.addAndGet(seat.node(), sign));
    }
  }

  /**
   * A recovered controller's log holds only what follows the recovered metadata. So a node takes a
   * seat there only once a restart could not leave it with the log and older metadata.
   */
  private void assign(Assignment assignment) {
    if (assignment.stream() != Cluster.CONTROLLER_STREAM
        || savedVersion >= assignment.recovery().version()) {
      hosting.assign(assignment);
    }
  }

  private @Nullable Holding holdingOf(long stream) {
    Placement placement = copy.metadata().placement(stream);
    Seat seat = placement == null ? null : placement.seatOf(self);
    if (placement == null || seat == null) {
      return null;
    }
    Topic topic = copy.metadata().topicOf(stream);
    var assignment =
        new Assignment(
            stream,
            placement.version(),
            placement.seats(),
            placement.leaving(),
            placement.founders(),
            topic == null ? -1 : topic.settings().retentionMillis(),
            topic == null ? -1 : topic.settings().retentionBytes(),
            placement.recovery());
    return new Holding(assignment, seat.generation());
  }

  /** To be run once the present version is durable, whatever has changed by then. */
  private Runnable deletionAsOfNow() {
    var generations = new HashMap<Long, Long>();
    wanted.forEach((stream, holding) -> generations.put(stream, holding.generation()));
    long version = copy.version();
    return () -> {
      long before = savedVersion;
      savedVersion = version;
      hosting.deleteUnseated(version, generations).forEach(this::takeNewSeat);
      Holding controller = wanted.get(Cluster.CONTROLLER_STREAM);
      if (controller != null && before < controller.assignment().recovery().version()) {
        assign(controller.assignment());
      }
      report.ask();
    };
  }

  /** Says so until the metadata shows that the controller has heard: see {@link Remnants}. */
  private void reportDeletions() {
    if (!reporting && copy.metadata().remnants().awaits(self, savedVersion)) {
      reporting = true;
      client.send(
          new Request.Saved(self, savedVersion),
          _ -> {
            reporting = false;
            report.ask();
          });
    }
  }

  /** A seat that was given while the replica of an earlier one was still here has had to wait. */
  private void takeNewSeat(long stream) {
    Holding holding = wanted.get(stream);
    if (holding != null) {
      assign(holding.assignment());
    }
  }
}
