package dev.keelson.cluster.member;

import dev.keelson.cluster.Migration;
import dev.keelson.cluster.controller.ControllerClient;
import dev.keelson.cluster.controller.ControllerRequest;
import dev.keelson.cluster.metadata.Change.FeatureLevel;
import dev.keelson.cluster.metadata.MetadataCache;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.loop.Loop;
import dev.keelson.peer.node.Peers;
import dev.keelson.schema.Feature;
import dev.keelson.schema.Range;
import dev.keelson.store.FolderLevel;
import dev.keelson.store.Store;
import dev.keelson.store.segment.Packing;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link FolderLevel} in step with the metadata, and tells the controller once the folder
 * is durably marked for a raise that is under way.
 */
final class FolderMarker {
  private static final Logger LOG = LoggerFactory.getLogger(FolderMarker.class);

  private final Peers peers;
  private final Store store;
  private final MetadataCache cache;
  private final Range supported;
  private final ControllerReporter reporter;
  private FolderLevel written;
  private FolderLevel durable;
  private boolean hasHoles = true;

  /**
   * Must be made before anything else that writes to the store when the metadata changes. The mark
   * then precedes, in the write-ahead log, whatever only a release of that level can read.
   */
  FolderMarker(
      Loop loop,
      Peers peers,
      Store store,
      MetadataCache cache,
      ControllerClient client,
      Range supported) {
    this.peers = peers;
    this.store = store;
    this.cache = cache;
    this.supported = supported;
    reporter = new ControllerReporter(loop, client, this::nextReport);
    written = FolderLevel.decode(store.note(FolderLevel.NOTE));
    durable = written;
    cache.onChange(_ -> follow(cache.metadata().featureLevel()));
  }

  /** A migration ends only once no node has a log with a hole. */
  void setHasHoles(boolean value) {
    hasHoles = value;
    reporter.reportSoon();
  }

  private void follow(FeatureLevel level) {
    peers.compatibility().onFeatureLevel(level.current());
    int needed = supported.contains(level.target()) ? level.target() : level.current();
    // After a restart the metadata may be older than the mark, and must not undo it. A node that
    // could not follow a raise before it was upgraded marks its folder for the same raise now.
    if (level.version() > written.metadataVersion()
        || (level.version() == written.metadataVersion() && needed > written.level())) {
      mark(new FolderLevel(needed, level.version()));
    }
    // Until a migration has begun, the node may go back to a release that cannot unpack.
    if (level.current() >= Feature.BASE_LEVEL && store.note(Packing.NOTE) == null) {
      store.putNote(Packing.NOTE, new byte[] {1}, () -> {});
    }
    if (level.isRising()) {
      reporter.reportSoon();
    }
  }

  private void mark(FolderLevel next) {
    if (next.level() != written.level()) {
      LOG.info("The data folder now needs a release that supports feature level {}", next.level());
    }
    written = next;
    store.putNote(
        FolderLevel.NOTE,
        next.encode(),
        () -> {
          durable = next;
          reporter.reportSoon();
        });
  }

  /** The report is repeated until the metadata shows it. */
  private Optional<ControllerRequest> nextReport() {
    FeatureLevel level = cache.metadata().featureLevel();
    Node self = cache.metadata().node(peers.self());
    boolean isDue =
        level.isRising()
            && durable.equals(new FolderLevel(level.target(), level.version()))
            && !(Migration.isFromBeforeGrants(cache.metadata()) && hasHoles)
            && self != null
            && self.incarnation() == peers.incarnation()
            && !cache.metadata().isPrepared(self);
    return isDue
        ? Optional.of(
            new ControllerRequest.Prepared(peers.self(), peers.incarnation(), level.version()))
        : Optional.empty();
  }
}
