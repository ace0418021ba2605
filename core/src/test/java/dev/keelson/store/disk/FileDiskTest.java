package dev.keelson.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
  @Test
  void largeBuffersArriveWholeAndAReadStopsAtTheEnd(@TempDir Path folder) throws IOException {
    byte[] bytes = new byte[(3 << 20) + 17];
    new Random(1).nextBytes(bytes);
    ByteBuffer read = ByteBuffer.allocate(4 << 20).position(5);

    try (var disk = FileDisk.lock(folder);
        Disk.File file = disk.openOrCreate("large")) {
      file.write(ByteBuffer.wrap(bytes).position(3), 100);
      file.read(read, 100);
    }

    assertThat(read.flip().position(5).equals(ByteBuffer.wrap(bytes).position(3))).isTrue();
  }

  @Test
  void aClosedFileIsHeldUntilItIsSyncedOrDeletedAndTakesNoDescriptor(@TempDir Path folder)
      throws IOException {
    try (var disk = FileDisk.lock(folder)) {
      for (String name : List.of("synced", "deleted", "renamed", "left")) {
        try (Disk.File file = disk.openOrCreate(name)) {
          file.write(ByteBuffer.allocate(10), 0);
        }
      }
      try (Disk.File file = disk.openHints("hints")) {
        file.write(ByteBuffer.allocate(10), 0);
      }
      assertThat(held(folder)).containsExactlyInAnyOrder("synced", "deleted", "renamed", "left");

      disk.syncTogether(List.of("synced"));
      disk.send("left", 0, 10);
      disk.delete("deleted");
      disk.rename("renamed", "moved");
      assertThat(held(folder)).containsExactlyInAnyOrder("moved", "left");

      disk.syncTogether(List.of("moved"));
      assertThat(held(folder)).containsExactly("left");
    }
    assertThat(held(folder)).isEmpty();
  }

  @Test
  void anErrorNamesItsFile(@TempDir Path folder) throws IOException {
    Files.createDirectory(folder.resolve("unreadable"));

    try (var disk = FileDisk.lock(folder);
        Disk.File file = disk.open("unreadable")) {
      assertThatIOException()
          .isThrownBy(() -> file.read(ByteBuffer.allocate(1), 0))
          .withMessageContaining(folder.resolve("unreadable").toString());
    }
  }

  @Test
  void onlySoManyFilesAreHeld(@TempDir Path folder) throws IOException {
    var unsynced = new UnsyncedFiles(1);
    Path first = Files.createFile(folder.resolve("first"));
    Path second = Files.createFile(folder.resolve("second"));

    assertThat(unsynced.hold(first)).isTrue();
    assertThat(unsynced.hold(second)).isFalse();
    unsynced.release(first);
    assertThat(unsynced.hold(second)).isTrue();
    unsynced.releaseAll();
  }

  /** The folder's files whose inodes the kernel must keep for this process's mappings. */
  private static List<String> held(Path folder) throws IOException {
    String prefix = folder.toRealPath() + "/";
    return Files.readAllLines(Path.of("/proc/self/maps")).stream()
        .filter(line -> line.contains(prefix))
        .map(line -> line.substring(line.indexOf(prefix) + prefix.length()))
        .toList();
  }
}
