package dev.keelson.queue.host;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.PausedCleanup;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.partition.window.QueueWindow;
import dev.keelson.partition.window.WindowEdit;
import dev.keelson.partition.window.WindowEdit.Receipt;
import dev.keelson.partition.window.WindowEdit.Run;
import dev.keelson.schema.Feature;
import java.util.List;

/**
 * A queue and its dead letters are in two partitions, so a recovery or a restore can lose a letter
 * and keep its job's end. The queue therefore remembers where its latest letters went. A job whose
 * letter may be gone is dying again.
 */
final class LetterReceipts {
  private final Cluster cluster;
  private final QueueRoom room;
  private final WindowEditor editor;

  /** The version of the metadata against which all the receipts have been held, or -1. */
  private long checkedVersion = -1;

  LetterReceipts(Cluster cluster, QueueRoom room, WindowEditor editor) {
    this.cluster = cluster;
    this.room = room;
    this.editor = editor;
  }

  /** Only while edits may be made. */
  void keep(List<Run> jobs, long partitionId, long lastOffset) {
    if (cluster.metadata().isOn(Feature.LETTER_RECEIPTS)) {
      jobs.forEach(run -> editor.edit(new Receipt(run, partitionId, lastOffset)));
      checkedVersion = -1; // The letters' partition may have been recovered since it answered.
    }
  }

  boolean isReviewDue(QueueWindow window) {
    return !window.receipts().isEmpty()
        && (checkedVersion != cluster.metadata().version()
            || window.receipts().size() > room.maxReceipts());
  }

  /** Only while edits may be made. */
  void review(QueueWindow window) {
    if (!isReviewDue(window)) {
      return;
    }
    Metadata metadata = cluster.metadata();
    checkedVersion = metadata.version();
    int surplus = window.receipts().size() - room.maxReceipts();
    for (Receipt receipt : List.copyOf(window.receipts())) {
      boolean isLost = mayBeLost(receipt, metadata);
      if (surplus-- > 0 || isLost) {
        editor.edit(new WindowEdit.DropReceipt(receipt.jobs().first()));
      }
      if (isLost) {
        editor.edit(receipt.jobs());
        editor.edit(new WindowEdit.Count(-receipt.jobs().count(), 0));
      }
    }
  }

  /** New letters get offsets beyond every cut, so none is written again twice for one cut. */
  private static boolean mayBeLost(Receipt receipt, Metadata metadata) {
    Placement placement = metadata.placement(receipt.partitionId());
    if (placement == null) {
      // Its stream has been deleted, unless a recovery of the controller has undone its creation.
      return PausedCleanup.isOn(metadata);
    }
    return placement.recovery().knownCuts().stream()
        .anyMatch(
            cut ->
                cut.savedOffset() <= receipt.lastOffset()
                    && receipt.lastOffset() < cut.resumeOffset());
  }
}
