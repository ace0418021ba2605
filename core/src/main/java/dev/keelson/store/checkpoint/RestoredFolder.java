package dev.keelson.store.checkpoint;

import dev.keelson.store.disk.FileDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Lets an operator declare that a data folder was rolled back, as by a volume snapshot, which
 * leaves no trace in the folder itself.
 */
public final class RestoredFolder {
  private RestoredFolder() {}

  /**
   * Removes the folder's {@link FolderFingerprint}, so that the next start takes it for a copy: it
   * keeps the data and draws a new incarnation. No node may be running on the folder.
   */
  public static void mark(Path folder) throws IOException {

    try (FileDisk disk = FileDisk.lock(folder)) {
      List<Long> fingerprints = FolderFingerprint.numbers(disk.list());
      for (long number : fingerprints) {
        disk.delete(FolderFingerprint.name(number));
      }
      disk.syncFolder();
    }
  }
}
