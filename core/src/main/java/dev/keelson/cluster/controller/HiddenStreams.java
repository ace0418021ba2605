package dev.keelson.cluster.controller;

import static dev.keelson.cluster.metadata.ValueFamily.ERASED;
import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.Graces;
import dev.keelson.cluster.History;
import dev.keelson.cluster.PausedCleanup;
import dev.keelson.cluster.gossip.NodeHealth;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.placement.Capacity;
import dev.keelson.cluster.placement.FreedRoom;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.health.DiskReport.Fitness;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when {@linkplain Topic.Deletion hidden} streams go. Each is erased when its grace ends.
 * While a disk is full, or the nodes have no room for replicas, the oldest are <i>dropped</i>
 * sooner: they leave the nodes and the metadata, and can then be restored only from the bucket.
 *
 * <p>A stream is dropped only once the bucket has been seen to have all of it. Any other stays
 * until it is erased, whatever the shortage.
 */
final class HiddenStreams {
  private static final Logger LOG = LoggerFactory.getLogger(HiddenStreams.class);
  private static final long CHECK_GAP_NANOS = Nanos.millis(500);

  /** The time in which a full disk drops the files that the bucket has, and says so. */
  private static final long FREEING_NANOS = Nanos.seconds(3);

  private static final int MAX_DROPPED_AT_ONCE = 1_024;

  private final Loop loop;
  private final NodeHealth health;
  private final Graces graces;
  private long checkAtNanos;
  private long dropAtNanos;

  /** Doubles while disks stay full, since most of the oldest streams may be tiny. */
  private int droppedAtOnce = 1;

  HiddenStreams(Loop loop, NodeHealth health, Graces graces) {
    this.loop = loop;
    this.health = health;
    this.graces = graces;
    checkAtNanos = loop.nanos();
    dropAtNanos = loop.nanos() + FREEING_NANOS;
  }

  boolean hasBucket() {
    return graces.hasBucket();
  }

  /** Adds to the delta what is due without a request. */
  void contribute(MetadataDelta delta) {
    if (loop.nanos() < checkAtNanos) {
      return;
    }
    checkAtNanos = loop.nanos() + CHECK_GAP_NANOS;
    forgetErased(delta);
    oldestFirst(delta)
        .takeWhile(topic -> graces.isOver(topic) && !delta.isLarge())
        .forEach(topic -> DeletionRules.erase(topic, delta));
    freeFullDisks(delta);
    for (Node node : delta.committed().nodes()) {
      if (node.state() != Node.State.ACTIVE && delta.partitionsOn(node.id()) > 0) {
        makeRoom(
            delta,
            freed -> new Capacity(delta, health::isUp, 100, 0, freed).canDoWithout(node.id()));
      }
    }
  }

  /** A node that has yet to hear of a deletion needs the mark, or it may keep the stream's logs. */
  private void forgetErased(MetadataDelta delta) {
    Metadata metadata = delta.committed();
    if (metadata.pendingDeletions().awaitedForAllBut(metadata, metadata.version()).isEmpty()) {
      ERASED.names(metadata).stream()
          .filter(id -> graces.isEmptied(Long.parseLong(id)))
          .takeWhile(_ -> !delta.isLarge())
          .forEach(id -> delta.add(ERASED.delete(id)));
    }
  }

  private void freeFullDisks(MetadataDelta delta) {
    List<Integer> full =
        delta.committed().nodes().stream()
            .map(Node::id)
            .filter(node -> health.isUp(node) && health.fitnessOf(node) == Fitness.FULL)
            .toList();
    if (full.isEmpty()) {
      droppedAtOnce = 1;
      dropAtNanos = loop.nanos() + FREEING_NANOS;
    } else if (loop.nanos() >= dropAtNanos) {
      Metadata metadata = delta.committed();
      List<Topic> oldest =
          oldestFirst(delta)
              .filter(topic -> hasReplicaOn(full, topic, metadata))
              .filter(topic -> !graces.isOverdue(topic))
              .limit(droppedAtOnce)
              .toList();
      if (drop(oldest, delta, "a disk is full")) {
        droppedAtOnce = Math.min(2 * droppedAtOnce, MAX_DROPPED_AT_ONCE);
        dropAtNanos = loop.nanos() + FREEING_NANOS;
      }
    }
  }

  private static boolean hasReplicaOn(List<Integer> nodes, Topic topic, Metadata metadata) {
    return topic.partitionIds().stream()
        .flatMap(id -> requireNonNull(metadata.placement(id)).allSlots().stream())
        .anyMatch(slot -> nodes.contains(slot.node()));
  }

  /**
   * Drops as few streams as something needs to fit, and none if it would not fit even then. Returns
   * whether it has to wait for that.
   */
  boolean makeRoom(MetadataDelta delta, Predicate<FreedRoom> fits) {
    if (delta.committed().hiddenTopics().isEmpty() || fits.test(new FreedRoom())) {
      return false;
    } else if (delta.deletesTopics()) {
      return true; // Their room counts only once the delta has committed.
    }
    List<Topic> all = oldestFirst(delta).filter(topic -> !graces.isOverdue(topic)).toList();
    IntPredicate suffice =
        count -> fits.test(new FreedRoom(all.subList(0, count), delta.committed()));
    if (!suffice.test(all.size())) {
      return false;
    }
    int enough = all.size();
    for (int tooFew = 0; enough - tooFew > 1; ) {
      int middle = (tooFew + enough) / 2;
      if (suffice.test(middle)) {
        enough = middle;
      } else {
        tooFew = middle;
      }
    }
    drop(all.subList(0, enough), delta, "the nodes have no room for more replicas");
    return true;
  }

  /** Passes over those that may yet reach the bucket. Returns whether any has gone. */
  private boolean drop(List<Topic> topics, MetadataDelta delta, String reason) {
    List<Topic> ready = topics.stream().filter(graces::isInBucket).toList();
    for (Topic topic : ready) {
      LOG.warn("Dropping the replicas of the deleted stream {}, since {}.", topic.name(), reason);
      DeletionRules.drop(topic, delta);
    }
    return !ready.isEmpty();
  }

  /** A recovery of the controller may have lost a stream's restore, so its grace is paused too. */
  private static Stream<Topic> oldestFirst(MetadataDelta delta) {
    Metadata metadata = delta.committed();
    long pausedBelow = PausedCleanup.isOn(metadata) ? History.idOf(metadata) : 0;
    return metadata.hiddenTopics().stream()
        .filter(topic -> topic.hiddenAt() >= pausedBelow)
        .filter(topic -> topic.equals(delta.topicEvenIfHidden(topic.id())));
  }
}
