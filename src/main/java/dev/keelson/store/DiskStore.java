package dev.keelson.store;

import dev.keelson.loop.Loop;
import java.io.IOException;
import java.util.function.Consumer;

/** The store on a {@link Disk}. */
public abstract class DiskStore implements Store {
  /**
   * Recovers what the disk holds, and makes it durable. This blocks, so it is for start-up only.
   *
   * @param onFatal told once, on the loop, of a failed write or sync. Nothing becomes durable
   *     afterwards, and the node must leave service.
   * @throws UnusableFolderException if the folder is another node's, or in an unknown format
   */
  public static DiskStore open(
      Loop loop, Disk disk, Lane.Source lanes, StoreSettings settings, Consumer<Throwable> onFatal)
      throws IOException {
    throw new UnsupportedOperationException("the store cannot be opened yet");
  }

  /** Writes a last checkpoint, so that the next start has little to replay, and then stops. */
  public abstract void close(Runnable whenClosed);
}
