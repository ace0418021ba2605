package dev.keelson.store.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.loop.Nanos;
import dev.keelson.node.net.DrivenLoop;
import dev.keelson.raft.Entry;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.StoredLog;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.DiskThreads;
import dev.keelson.store.disk.FileDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The store on real files and threads, when another program has taken the disk's last byte. */
@Timeout(120)
@Tag("long")
class LastByteTest {
  private static final Set<String> WRITES = Set.of("openOrCreate", "createStamped", "write");
  private static final StoreSettings SETTINGS =
      new StoreSettings(
          1, 8 << 20, 64 << 10, 1 << 20, 1 << 20, 4 << 10, 4 << 20, 1 << 20, Nanos.millis(50));

  @TempDir Path folder;
  private volatile boolean isFull;
  private volatile boolean hasWaited;

  @Test
  @KnownBug(id = "J62", failsWith = "freed while the write waited")
  void aDeletedLogsFilesMakeRoomForAWriteThatWaits() throws Exception {
    var driver = new DrivenLoop();
    try (FileDisk files = FileDisk.lock(folder)) {
      DiskStore store =
          DiskStore.open(
              driver.loop(),
              waitingWhileFull(Disk.class, files),
              new DiskThreads(),
              SETTINGS,
              failure -> {
                throw new AssertionError(failure);
              });
      StoredLog log = store.create(1, 1);
      log.attach(new StatelessOwner(log, new ArrayList<>()));
      driver.onShard(
          () -> {
            log.append(new Entry(1, 1, Entry.Kind.DATA, 1, 0, ByteBuffer.allocate(512 << 10)));
            log.commit(1);
          });
      driver.runUntil(() -> hasSegments(files));

      isFull = true;
      driver.onShard(log::delete);
      driver.runUntil(() -> hasWaited);
      long deadlineNanos = System.nanoTime() + Nanos.seconds(5);
      driver.runUntil(() -> !hasSegments(files) || System.nanoTime() > deadlineNanos);
      boolean wereFreed = !hasSegments(files);

      isFull = false;
      driver.runUntil(() -> !hasSegments(files));
      boolean[] closed = {false};
      store.close(() -> closed[0] = true);
      driver.runUntil(() -> closed[0]);

      assertThat(wereFreed).as("freed while the write waited").isTrue();
    }
  }

  private static boolean hasSegments(Disk disk) {
    try {
      return disk.list().stream().anyMatch(name -> name.startsWith("stream1-"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** To fill a file system needs root, so this holds each write as {@link FileDisk} then would. */
  private <T> T waitingWhileFull(Class<T> type, T real) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          while (isFull && WRITES.contains(method.getName())) {
            hasWaited = true;
            Thread.sleep(10);
          }
          if (isFull && method.getName().equals("waitsForRoom")) {
            return hasWaited;
          }
          if (isFull && method.getName().equals("freeBytes")) {
            return 0L;
          }
          try {
            Object result = method.invoke(real, arguments);
            return method.getName().equals("openOrCreate")
                ? waitingWhileFull(Disk.File.class, (Disk.File) result)
                : result;
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          }
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
