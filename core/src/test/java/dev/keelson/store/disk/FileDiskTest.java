package dev.keelson.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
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
}
