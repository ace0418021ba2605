package dev.keelson.sim.checks;

import dev.keelson.archive.ObjectName;
import dev.keelson.archive.SimBucket;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.state.ArchiveCommand;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;

/** Checks {@link Invariant#EVERY_MESSAGE_HAS_A_PLACE} against what the bucket really holds. */
public final class ArchiveChecker {
  private final Simulation simulation;

  private ArchiveChecker(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Checks ten times a second from now on. What is lost stays lost, so that is often enough. */
  public static void watch(Simulation simulation) {
    simulation.world.every(Nanos.millis(100), new ArchiveChecker(simulation)::check);
  }

  private void check() {
    for (Placement placement : simulation.metadata().placements()) {
      PartitionHistory partition = simulation.history.of(placement.partitionId());
      List<ObjectName> stored = objectsOf(partition, simulation);
      for (SimNode node : simulation.nodes()) {
        WatchedLog log = node.log(partition.partitionId);
        if (log != null
            && !partition.mayLoseCommits
            && partition.partitionId != Cluster.CONTROLLER_PARTITION) {
          requireCovered(partition, log, stored, node, !hasOrdinarySlot(node, log, placement));
        }
      }
    }
  }

  private static boolean hasOrdinarySlot(SimNode node, WatchedLog log, Placement placement) {
    return placement.slotsAndLeaving().contains(log.slot()) && !placement.hasSpareOn(node.id());
  }

  private static List<ObjectName> objectsOf(PartitionHistory partition, Simulation simulation) {
    return simulation.bucket().keysOf(partition.partitionId).stream()
        .map(SimBucket::nameIn)
        .sorted(Comparator.comparingLong(ObjectName::endOffset))
        .toList();
  }

  /** The first offset from {@code offset} on that the bucket lacks. */
  static long endOfRunFrom(long offset, Simulation simulation, PartitionHistory partition) {
    return endOfRunFrom(offset, objectsOf(partition, simulation));
  }

  private static long endOfRunFrom(long offset, List<ObjectName> stored) {
    long end = offset;
    for (ObjectName name : stored) {
      if (name.firstOffset() <= end) {
        end = Math.max(end, name.endOffset());
      }
    }
    return end;
  }

  /**
   * Every single replica must be whole, together with the bucket. A spare must be so from where it
   * began, and {@link SavedCopies} looks after what is older.
   */
  private static void requireCovered(
      PartitionHistory partition,
      WatchedLog log,
      List<ObjectName> stored,
      SimNode node,
      boolean isSpare) {
    long offset = Math.max(partition.lastCommitted().startOffset, log.last().startOffset);
    if (isSpare) {
      offset = Math.max(offset, log.firstOffsetAsASpare());
    }
    offset = endOfRunFrom(offset, stored);
    if (offset < log.startOffset()) {
      throw Invariant.EVERY_MESSAGE_HAS_A_PLACE.broken(
          "%s has %s from %d, and the bucket lacks %d"
              .formatted(node, partition, log.startOffset(), offset));
    }
  }

  /** Whether no committed entry has taken the object's place, or trimmed its messages. */
  public static boolean mayYetBeNamed(PartitionHistory partition, ObjectName name) {
    return name.endOffset() > partition.lastCommitted().startOffset
        && namedObjects(partition).stream()
            .noneMatch(named -> named.endOffset() > name.firstOffset());
  }

  /** The objects that the committed entries name, less those that have been trimmed. */
  public static List<ObjectName> namedObjects(PartitionHistory partition) {
    var named = new ArrayDeque<ObjectName>();
    var confirmed = new HashSet<Long>();
    for (WrittenEntry at = partition.lastCommitted(); at.index > 0; at = at.previous()) {
      if (at.command instanceof ArchiveCommand.Archived(long nonce, _)) {
        confirmed.add(nonce);
      } else if (at.command instanceof ArchiveCommand.Uploaded(var object, _)
          && confirmed.remove(object.name().nonce())
          && object.endOffset() > partition.lastCommitted().startOffset) {
        named.addFirst(object.name());
      }
    }
    return List.copyOf(named);
  }
}
