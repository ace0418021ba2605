package dev.keelson.archive;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.store.Store;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What a node remembers of the replicas of deleted streams, until their logs are gone. With it they
 * can upload their last messages even after a restart, when the metadata no longer describes them.
 * Any loop may read, and the control loop writes.
 */
public final class DeletedReplicas {
  private static final String NOTE = "archive.deletedReplicas";

  /**
   * A replica's last slot, in a stream that was backed up.
   *
   * @param version that of its assignment
   * @param history the version of the partition's last recovery
   * @param restoredTerm the term of its last restore, or 0
   * @param initialVoters these are in no log until its first checkpoint
   */
  public record Slot(
      long generation,
      long version,
      long history,
      long restoredTerm,
      boolean isTiered,
      List<Long> initialVoters) {}

  private final Store store;
  private final Map<Long, Slot> byPartition = new ConcurrentSkipListMap<>();
  private boolean isSaved = true;

  public DeletedReplicas(Store store) {
    this.store = store;
    byte[] note = store.note(NOTE);
    if (note != null) {
      var in = new Decoder(ByteBuffer.wrap(note));
      in.end(
              in.list(
                  () ->
                      Map.entry(
                          in.number(),
                          in.end(
                              new Slot(
                                  in.number(),
                                  in.number(),
                                  in.number(),
                                  in.number(),
                                  in.flag(),
                                  in.list(in::bits))))))
          .forEach(each -> byPartition.put(each.getKey(), each.getValue()));
    }
  }

  public @Nullable Slot slotIn(long partitionId) {
    return byPartition.get(partitionId);
  }

  public void add(long partitionId, Slot slot) {
    byPartition.put(partitionId, slot);
    isSaved = false;
  }

  /**
   * Must come before each checkpoint of the metadata, so that this is durable no later. A full disk
   * keeps no deleted replica, and needs its room for the deletion.
   */
  public void save(LongPredicate mayHaveLog) {
    isSaved &= !byPartition.keySet().removeIf(id -> store.isFull() || !mayHaveLog.test(id));
    if (!isSaved) {
      isSaved = true;
      var out = new Encoder();
      out.list(
          byPartition.entrySet(),
          each -> {
            Slot slot = each.getValue();
            out.number(each.getKey())
                .number(slot.generation)
                .number(slot.version)
                .number(slot.history);
            out.number(slot.restoredTerm)
                .flag(slot.isTiered)
                .list(slot.initialVoters, out::bits)
                .end();
          });
      store.putNote(NOTE, out.end().toArray(), () -> {});
    }
  }
}
