package dev.keelson.cluster;

import static dev.keelson.cluster.Cluster.CONTROLLER_STREAM;

import dev.keelson.loop.Loop;
import dev.keelson.stream.Salvage;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recovers the controller, on the node that has the best of its logs.
 *
 * <p>With no controller to decide it, this node makes the next version of the metadata itself: the
 * newest copy that any node within reach has, plus whatever follows that copy in the log, plus new
 * seats for the controller. Gossip spreads it like any other version. The new seats start with
 * empty logs, since the metadata holds all that the old logs said.
 *
 * <p>Nodes out of reach may have later versions of the old metadata. So the version, from which
 * seat generations are taken, and the next stream id both jump ahead by the wall clock's
 * milliseconds. No old controller can have got that far. And if a recovery dies with this node
 * before anyone hears of it, a later one on another node jumps further, and so wins.
 */
record ControllerRecovery(Loop loop, LocalCopy copy, Salvage salvage) {
  private static final Logger LOG = LoggerFactory.getLogger(ControllerRecovery.class);

  /** Enough even if the clock has never been set. */
  private static final long MIN_JUMP = 1L << 30;

  /**
   * Does nothing, and answers false, unless this node's metadata is at {@code plannedVersion} and
   * stays there while the log is read. A change shows that a controller or a rival is at work.
   */
  void carryOut(long plannedVersion, RecoveryOrder order, Consumer<Boolean> done) {
    if (copy.version() != plannedVersion || copy.metadata().placement(CONTROLLER_STREAM) == null) {
      done.accept(false);
      return;
    }
    var newest = new LocalCopy();
    newest.replace(Update.Snapshot.of(copy.metadata()).toMetadata());
    readFrom(
        ControllerLog.offsetAfter(copy.metadata()),
        newest,
        () -> {
          boolean unchanged = copy.version() == plannedVersion;
          if (unchanged) {
            copy.replace(recovered(newest.metadata(), order));
            LOG.warn(
                "Recovered the controller from version {} of the metadata, as version {}",
                newest.version(),
                copy.version());
          }
          done.accept(unchanged);
        });
  }

  /** An entry that is not known to be committed may have been, and is applied too. */
  private void readFrom(long offset, LocalCopy into, Runnable done) {
    salvage.read(
        CONTROLLER_STREAM,
        offset,
        batches -> {
          long next = offset;
          for (ByteBuffer batch : batches) {
            next = ControllerLog.apply(batch, into);
          }
          long nextOffset = next;
          loop.schedule(0, batches.isEmpty() ? done : () -> readFrom(nextOffset, into, done));
        });
  }

  private Metadata recovered(Metadata newest, RecoveryOrder order) {
    long jump = Math.max(MIN_JUMP, loop.wallMillis());
    long version = newest.version() + jump;
    var metadata =
        new Metadata(
            newest.clusterId(), newest.nextStream() + jump, newest.receiptsForgottenUpTo());
    metadata.apply(version, newest.asChanges());

    // A leader ignores an assignment that is older than its membership, and a membership may have
    // followed an assignment that is now lost.
    for (Placement old : newest.placements()) {
      Placement next =
          old.stream() == CONTROLLER_STREAM ? order.placementAt(version, version) : old.at(version);
      metadata.apply(version, List.of(new Change.Placed(next)));
    }
    return metadata;
  }
}
