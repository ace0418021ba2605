package dev.keelson.cluster;

import dev.keelson.cluster.Update.Delta;
import dev.keelson.cluster.Update.Snapshot;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This node's copy of the metadata. Only updates that the controller has committed reach it. */
final class LocalCopy {
  private static final int MAX_RECENT_BYTES = 1 << 20;

  /**
   * What an update may have changed.
   *
   * @param streams including those that it deleted
   * @param delta its bytes, or null if it was a snapshot
   */
  record Touched(List<Node> nodes, List<Long> streams, @Nullable ByteBuffer delta) {}

  private record Recent(long previous, ByteBuffer bytes) {}

  private final List<Consumer<Touched>> listeners = new ArrayList<>();
  private final ArrayDeque<Recent> recent = new ArrayDeque<>();
  private int recentBytes;
  private Metadata metadata = new Metadata(0, 0, 0);
  private @Nullable ByteBuffer snapshot;

  Metadata metadata() {
    return metadata;
  }

  long version() {
    return metadata.version();
  }

  void onChange(Consumer<Touched> listener) {
    listeners.add(listener);
  }

  /** Applies an update if it is new and follows on. {@code bytes} must never change afterwards. */
  void accept(Update update, ByteBuffer bytes) {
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

  void replace(Metadata newer) {
    var streams = new ArrayList<Long>();
    for (Placement old : metadata.placements()) {
      if (newer.placement(old.stream()) == null) {
        streams.add(old.stream());
      }
    }
    newer.placements().forEach(placement -> streams.add(placement.stream()));
    metadata = newer;
    recent.clear();
    recentBytes = 0;
    tell(new Touched(List.copyOf(newer.nodes()), streams, null));
  }

  /** The whole of the present version, encoded once however many ask for it. */
  ByteBuffer snapshot() {
    if (snapshot == null) {
      snapshot = Snapshot.of(metadata).encode();
    }
    return snapshot.duplicate();
  }

  /** What brings a copy at {@code version} up to this one: deltas if they are still here. */
  List<ByteBuffer> updatesAfter(long version) {
    if (version >= version()) {
      return List.of();
    }
    List<ByteBuffer> deltas = deltasAfter(version);
    return deltas.isEmpty() ? List.of(snapshot()) : deltas;
  }

  /** All the deltas since {@code version}, or none if some are no longer here. */
  List<ByteBuffer> deltasAfter(long version) {
    return recent.stream().dropWhile(r -> r.previous() != version).map(Recent::bytes).toList();
  }

  private void apply(Delta delta, ByteBuffer bytes) {
    var nodes = new ArrayList<Node>();
    var streams = new ArrayList<Long>();
    for (Change change : delta.changes()) {
      switch (change) {
        case Change.NodePut(Node node) -> nodes.add(node);
        case Change.Placed(Placement placement) -> streams.add(placement.stream());
        case Change.TopicPut(Topic topic) -> streams.addAll(streamsOf(metadata.topic(topic.id())));
        case Change.TopicDeleted(var id) -> streams.addAll(streamsOf(metadata.topic(id)));
        case Change.ValuePut _, Change.ValueDeleted _, Change.Copysets _, Change.Receipt _ -> {}
        case Change.Remnant _, Change.Saved _ -> {}
      }
    }
    metadata.apply(delta.version(), delta.changes());
    recent.add(new Recent(delta.previous(), bytes));
    recentBytes += bytes.remaining();
    while (recentBytes > MAX_RECENT_BYTES) {
      recentBytes -= recent.remove().bytes().remaining();
    }
    tell(new Touched(nodes, streams, bytes));
  }

  private static List<Long> streamsOf(@Nullable Topic topic) {
    return topic == null ? List.of() : topic.streams();
  }

  private void tell(Touched touched) {
    snapshot = null;
    // By index, because a listener may add another.
    for (int i = 0; i < listeners.size(); i++) {
      listeners.get(i).accept(touched);
    }
  }
}
