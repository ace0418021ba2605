package dev.keelson.store.packing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.Scheduler;
import dev.keelson.sim.SimLoop;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.SimDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which blocks are worth a try at packing. */
class BlockWriterTest {
  private static final int BLOCK_BYTES = 16 << 10;

  private final Random random = new Random(1);

  /** Noise that repeats shrinks whenever it is tried, and so shows whether it was. */
  @Test
  void noiseIsNotTriedAtTheStartOfEachFile() throws IOException {
    assertThat(fileBytesOf(repeatedNoise(4))).isGreaterThan(4 * BLOCK_BYTES);
  }

  @Test
  void noiseThatRepeatsIsFoundOutAndThenAlwaysPacked() throws IOException {
    assertThat(fileBytesOf(repeatedNoise(256))).isLessThan(100 * BLOCK_BYTES);
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 64, 100, 1024})
  void recordsThatBeginWithARandomIdArePacked(int recordBytes) throws IOException {
    byte[] content = new byte[BLOCK_BYTES];
    for (int i = 0; i < content.length; i++) {
      content[i] = (byte) (i % recordBytes < recordBytes / 4 ? random.nextInt() : 0);
    }

    assertThat(fileBytesOf(content)).isLessThan(BLOCK_BYTES / 2);
  }

  @Test
  void photosCostNoMoreThanTheirOwnSize() throws IOException {
    byte[] content = new byte[320 * BLOCK_BYTES];
    for (int block = 0; block < 320; block += 32) {
      for (int i = 0; i < 2 * BLOCK_BYTES; i++) {
        content[block * BLOCK_BYTES + i] = (byte) random.nextInt();
      }
    }

    assertThat(fileBytesOf(content)).isLessThan(21 * BLOCK_BYTES);
  }

  /** Such a photo does not look like noise, so only a try shows that it does not halve. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5, 16, 70})
  void aPhotoInBase64DelaysPackingByItsOwnSizeAtMost(int blocks) throws IOException {
    byte[] content = new byte[300 * BLOCK_BYTES];
    for (int i = 0; i < blocks * BLOCK_BYTES; i++) {
      content[3 * BLOCK_BYTES + i] = (byte) ('0' + random.nextInt(64));
    }

    assertThat(fileBytesOf(content)).isLessThan((2L * blocks + 1) * BLOCK_BYTES);
  }

  @Test
  void whatNeverShrinksIsSeldomTried() {
    var letters = ByteBuffer.wrap(new byte[BLOCK_BYTES]);
    var tries = new PackingTries(BLOCK_BYTES, 0);

    assertThat(LongStream.range(0, 6_400))
        .filteredOn(block -> tries.tries(() -> letters, block * BLOCK_BYTES, BLOCK_BYTES))
        .hasSizeBetween(100, 110);
  }

  private byte[] repeatedNoise(int blocks) {
    byte[] noise = new byte[BLOCK_BYTES / 8];
    random.nextBytes(noise);
    var content = ByteBuffer.allocate(blocks * BLOCK_BYTES);
    while (content.hasRemaining()) {
      content.put(noise);
    }
    return content.array();
  }

  private static long fileBytesOf(byte[] content) throws IOException {
    try (Disk.File file = new SimDisk(new SimLoop(new Scheduler(1))).openOrCreate("packed")) {
      var stamp = new FileStamp(1, FileStamp.markerFrom(1));
      var writer = new BlockWriter(file, stamp, 0, BLOCK_BYTES, ByteBuffer.allocate(64 << 10), 0);
      writer.add(ByteBuffer.wrap(content), 0, true);
      return writer.fileEnd();
    }
  }
}
