package dev.keelson.cluster.returned;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.partition.state.Payload;
import dev.keelson.record.RecordBatches;
import dev.keelson.schema.Feature;
import dev.keelson.store.SetAsideFiles;
import dev.keelson.store.SetAsideFiles.Name;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Goes through this node's set-aside files of MQTT's state, for the retained messages in them.
 * After any failure a file is simply gone through again.
 */
public final class RetainedSender {
  private static final Logger LOG = LoggerFactory.getLogger(RetainedSender.class);

  /** MQTT's state, as asked from the control loop. */
  public interface Keeper {
    /** Retains those of the batches' messages that are surely newer. False means "try again". */
    void takeBack(List<ByteBuffer> batches, Consumer<Boolean> done);
  }

  private final Cluster cluster;
  private final SetAsideFiles folder;
  private @Nullable Keeper keeper;

  RetainedSender(Cluster cluster, SetAsideFiles folder) {
    this.cluster = cluster;
    this.folder = folder;
  }

  void setKeeper(Keeper own) {
    keeper = own;
  }

  boolean isDue(Name file) {
    Topic topic = cluster.metadata().topicOf(file.log());
    return keeper != null
        && topic != null
        && topic.settings().internal()
        && topic.name().equals(Topic.MQTT)
        && cluster.metadata().isOn(Feature.RETURNED_RETAINED)
        && file.comparedVersion() != recoveryOf(file).version();
  }

  private RecoveryPoint recoveryOf(Name file) {
    return requireNonNull(cluster.metadata().placement(file.log())).recovery();
  }

  /** Tries each file that is due, once. */
  void sendFiles(Iterator<? extends Name> left, Runnable done) {
    while (left.hasNext()) {
      Name file = left.next();
      if (isDue(file)) {
        sendFrom(file, recoveryOf(file), 0, () -> sendFiles(left, done));
        return;
      }
    }
    done.run();
  }

  private void sendFrom(Name file, RecoveryPoint recovery, long position, Runnable done) {
    folder.read(
        file,
        position,
        Chunks.MAX_BYTES,
        read -> read.ifPresentOrElse(part -> send(file, recovery, part, done), done));
  }

  private void send(Name file, RecoveryPoint recovery, SetAsideFiles.Part part, Runnable done) {
    if (part.damagedBytes() > 0) {
      // Past damage, a client's message may pose as an entry.
      LOG.warn("{} is damaged, so its later retained messages are not taken back", file.name());
      folder.markCompared(file, recovery.version(), done);
      return;
    }
    long keptOffset = file.recoveryVersion() == recovery.version() ? recovery.savedOffset() : 0;
    List<ByteBuffer> batches =
        part.entries().stream()
            .map(entry -> Payload.batch(entry.payload()))
            .filter(batch -> Parcel.isBatch(batch) && RecordBatches.offsetAfter(batch) > keptOffset)
            .toList();
    requireNonNull(keeper)
        .takeBack(
            batches,
            isTaken -> {
              if (!isTaken) {
                done.run();
              } else if (part.isLast()) {
                folder.markCompared(file, recovery.version(), done);
              } else {
                sendFrom(file, recovery, part.nextPosition(), done);
              }
            });
  }
}
