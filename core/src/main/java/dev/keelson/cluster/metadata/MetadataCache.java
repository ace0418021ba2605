package dev.keelson.cluster.metadata;

import dev.keelson.cluster.metadata.MetadataUpdate.Delta;
import dev.keelson.cluster.metadata.MetadataUpdate.Snapshot;
import dev.keelson.loop.Loop;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This node's copy of the metadata. Only updates that the controller has committed reach it. */
public final class MetadataCache {
  private static final int MIN_RECENT_BYTES = 2 << 20;

  /** What a cached delta takes beside its bytes. */
  private static final int ENTRY_BYTES = 128;

  /**
   * What an update may have changed.
   *
   * @param partitionIds including those that it deleted
   * @param delta the encoded update, or null if it was a snapshot
   */
  public record Changed(List<Node> nodes, List<Long> partitionIds, @Nullable ByteBuffer delta) {}

  private final List<Consumer<Changed>> listeners = new ArrayList<>();

  /** The newest deltas, by the version to which each applies. */
  private final NavigableMap<Long, ByteBuffer> recent = new TreeMap<>();

  private int recentBytes;
  private volatile Metadata metadata = new Metadata(0, 0, 0);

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

  /** As {@link #accept}, but a large snapshot takes several cycles. */
  public void acceptInSlices(Loop loop, MetadataUpdate update, ByteBuffer bytes, Runnable done) {
    if (update instanceof Snapshot whole) {
      whole.toMetadataInSlices(
          loop,
          newer -> {
            if (newer.version() > version()) {
              replace(newer);
            }
            done.run();
          });
    } else {
      accept(update, bytes);
      done.run();
    }
  }

  /** A view of all the deltas since {@code version}, or none if some are no longer cached. */
  public Collection<ByteBuffer> deltasAfter(long version) {
    return recent.containsKey(version) ? recent.tailMap(version).values() : List.of();
  }

  private void apply(Delta delta, ByteBuffer bytes) {
    var nodes = new ArrayList<Node>();
    var partitionIds = new ArrayList<Long>();
    for (Change change : delta.changes()) {
      switch (change) {
        case Change.NodePut(Node node) -> nodes.add(node);
        case Change.Placed(Placement placement) -> partitionIds.add(placement.partitionId());
        case Change.TopicPut(Topic topic) -> partitionIds.addAll(partitionIdsOf(topic.id()));
        case Change.TopicDeleted(var id) -> partitionIds.addAll(partitionIdsOf(id));
        case Change.ValuePut _, Change.ValueDeleted _, Change.Copysets _, Change.Receipt _ -> {}
        case Change.FeatureLevel _, Change.Prepared _ -> {}
        case Change.PendingDeletion _, Change.Checkpointed _ -> {}
        case Change.CleanupGranted _, Change.CleanupEnded _ -> {}
      }
    }
    metadata.apply(delta.version(), delta.changes());
    recent.put(
        delta.previous(), ByteBuffer.allocate(bytes.remaining()).put(bytes.duplicate()).flip());
    recentBytes += ENTRY_BYTES + bytes.remaining();
    while (recentBytes > Math.max(MIN_RECENT_BYTES, metadata.sizeBytes() / 4)) {
      recentBytes -= ENTRY_BYTES + recent.pollFirstEntry().getValue().remaining();
    }
    notifyListeners(new Changed(nodes, partitionIds, bytes));
  }

  private List<Long> partitionIdsOf(UUID id) {
    Topic topic = metadata.topicEvenIfHidden(id);
    return topic == null ? List.of() : topic.partitionIds();
  }

  private void notifyListeners(Changed changed) {
    // By index, because a listener may add another.
    for (int i = 0; i < listeners.size(); i++) {
      listeners.get(i).accept(changed);
    }
  }
}
