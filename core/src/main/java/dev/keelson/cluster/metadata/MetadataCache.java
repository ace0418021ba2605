package dev.keelson.cluster.metadata;

import dev.keelson.cluster.metadata.MetadataUpdate.Delta;
import dev.keelson.cluster.metadata.MetadataUpdate.Snapshot;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This node's copy of the metadata. Only updates that the controller has committed reach it. */
public final class MetadataCache {
  private static final int MIN_RECENT_BYTES = 1 << 20;

  /**
   * What an update may have changed.
   *
   * @param partitionIds including those that it deleted
   * @param delta the encoded update, or null if it was a snapshot
   */
  public record Changed(List<Node> nodes, List<Long> partitionIds, @Nullable ByteBuffer delta) {}

  private record Recent(long previous, ByteBuffer bytes) {}

  private final List<Consumer<Changed>> listeners = new ArrayList<>();
  private final ArrayDeque<Recent> recent = new ArrayDeque<>();
  private int recentBytes;
  private volatile Metadata metadata = new Metadata(0, 0, 0);
  private @Nullable ByteBuffer snapshot;

  public Metadata metadata() {
    return metadata;
  }

  public long version() {
    return metadata.version();
  }

  public void onChange(Consumer<Changed> listener) {
    listeners.add(listener);
  }

  /**
   * Applies a newer snapshot, or a delta from the current version, and ignores any other update.
   * {@code bytes} must never change afterwards.
   */
  public void accept(MetadataUpdate update, ByteBuffer bytes) {
    if (update.version() <= version()) {
      return;
    }
    switch (update) {
      case Delta delta -> {
        if (delta.previous() == version()) {
          apply(delta, bytes);
        }
      }
      case Snapshot whole -> replace(whole.toMetadata());
    }
  }

  public void replace(Metadata newer) {
    var partitionIds = new ArrayList<Long>();
    for (Placement old : metadata.placements()) {
      if (newer.placement(old.partitionId()) == null) {
        partitionIds.add(old.partitionId());
      }
    }
    newer.placements().forEach(placement -> partitionIds.add(placement.partitionId()));
    metadata = newer;
    recent.clear();
    recentBytes = 0;
    notifyListeners(new Changed(List.copyOf(newer.nodes()), partitionIds, null));
  }

  /** An encoded snapshot of the current version. It is cached until the next change. */
  public ByteBuffer snapshot() {
    if (snapshot == null) {
      snapshot = Snapshot.of(metadata).encode();
    }
    return snapshot.duplicate();
  }

  /**
   * The updates that bring a copy at {@code version} up to date: deltas if they are all still
   * cached, or else a snapshot.
   */
  public List<ByteBuffer> updatesAfter(long version) {
    if (version >= version()) {
      return List.of();
    }
    List<ByteBuffer> deltas = deltasAfter(version);
    return deltas.isEmpty() ? List.of(snapshot()) : deltas;
  }

  /** All the deltas since {@code version}, or none if some are no longer cached. */
  public List<ByteBuffer> deltasAfter(long version) {
    return recent.stream().dropWhile(r -> r.previous() != version).map(Recent::bytes).toList();
  }

  private void apply(Delta delta, ByteBuffer bytes) {
    var nodes = new ArrayList<Node>();
    var partitionIds = new ArrayList<Long>();
    for (Change change : delta.changes()) {
      switch (change) {
        case Change.NodePut(Node node) -> nodes.add(node);
        case Change.Placed(Placement placement) -> partitionIds.add(placement.partitionId());
        case Change.TopicPut(Topic topic) ->
            partitionIds.addAll(partitionIdsOf(metadata.topic(topic.id())));
        case Change.TopicDeleted(var id) -> partitionIds.addAll(partitionIdsOf(metadata.topic(id)));
        case Change.ValuePut _, Change.ValueDeleted _, Change.Copysets _, Change.Receipt _ -> {}
        case Change.FeatureLevel _, Change.Prepared _ -> {}
        case Change.PendingDeletion _, Change.Checkpointed _ -> {}
        case Change.CleanupGranted _, Change.CleanupEnded _ -> {}
      }
    }
    metadata.apply(delta.version(), delta.changes());
    recent.add(new Recent(delta.previous(), bytes));
    recentBytes += bytes.remaining();
    // A node that is further behind gets a snapshot, which it must apply in one cycle. That is
    // worth
    // avoiding for as long as the deltas are no more to send.
    while (recentBytes > Math.max(MIN_RECENT_BYTES, metadata.sizeBytes())) {
      recentBytes -= recent.remove().bytes().remaining();
    }
    notifyListeners(new Changed(nodes, partitionIds, bytes));
  }

  private static List<Long> partitionIdsOf(@Nullable Topic topic) {
    return topic == null ? List.of() : topic.partitionIds();
  }

  private void notifyListeners(Changed changed) {
    snapshot = null;
    // By index, because a listener may add another.
    for (int i = 0; i < listeners.size(); i++) {
      listeners.get(i).accept(changed);
    }
  }
}
