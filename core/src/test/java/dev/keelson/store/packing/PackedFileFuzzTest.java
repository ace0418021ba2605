package dev.keelson.store.packing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.Scheduler;
import dev.keelson.sim.SimLoop;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.SimDisk;
import dev.keelson.store.disk.UnreadablePages;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * Edits a packed file, and may then forge its checksums. A read must always end, with no error.
 * Unless they are forged, it gives no wrong byte, and a repair in pieces restores every byte.
 */
public class PackedFileFuzzTest {
  private static final int BLOCK_BYTES = 512;
  private static final int EDIT_BYTES = 5;
  private static final FileStamp STAMP = new FileStamp(3, FileStamp.markerFrom(0x5eed_1234));
  private static final byte[] CONTENT = content();

  /** It has no zeros, and stretches that do and do not shrink. */
  private static byte[] content() {
    var random = new SplittableRandom(1);
    byte[] content = new byte[20_000];
    for (int i = 0; i < content.length; i++) {
      content[i] = (byte) random.nextInt(1, i > 16_000 ? 256 : 5);
    }
    return content;
  }

  @Test
  void survivesRandomEdits() throws IOException {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 2_000; round++) {
      byte[] input = new byte[2 + EDIT_BYTES * random.nextInt(1, 6)];
      random.nextBytes(input);
      fuzzerTestOneInput(input);
    }
  }

  @Test
  void largeFileIsReadAtAnyPositionWithAnyHint() throws IOException {
    var random = new SplittableRandom(1);
    byte[] content = new byte[4 << 20];
    for (int i = 0; i < content.length; i++) {
      content[i] = (byte) random.nextInt(i / 500_000 % 2 == 0 ? 8 : 256);
    }
    try (Disk.File file = new SimDisk(new SimLoop(new Scheduler(1))).openOrCreate("packed")) {
      var writer = new BlockWriter(file, STAMP, 0, 16 << 10, ByteBuffer.allocate(512 << 10), 0);
      writer.add(ByteBuffer.wrap(content), 0, true);
      writer.flush();

      for (int round = 0; round < 100; round++) {
        long hint = random.nextLong(-1, writer.fileEnd());
        var packed = new PackedFile(file::read, writer.fileEnd(), STAMP, hint, Source.EMPTY);
        for (int reads = 0; reads < 3; reads++) {
          var read = ByteBuffer.allocate(random.nextInt(1, 200_000));
          int at = random.nextInt(content.length - read.limit());
          packed.read(read, at);
          assertThat(read.flip()).isEqualTo(ByteBuffer.wrap(content, at, read.limit()));
        }
      }
    }
  }

  @Test
  void longRunOfZerosIsReadOnlyOnceAndHidesNoBlockAfterIt() throws IOException {
    for (int zeros = 16 << 20; zeros < (16 << 20) + Long.BYTES; zeros++) {
      try (Disk.File file = new SimDisk(new SimLoop(new Scheduler(1))).openOrCreate("packed")) {
        var writer = new BlockWriter(file, STAMP, 0, BLOCK_BYTES, ByteBuffer.allocate(4096), 0);
        writer.add(ByteBuffer.wrap(CONTENT), 100, true);
        writer.flush();
        var bytes = ByteBuffer.allocate(zeros + (int) writer.fileEnd());
        file.read(bytes.position(zeros), 0);
        long[] readBytes = {0};
        Source counted =
            (into, at) -> {
              readBytes[0] += into.remaining();
              PackedBytes.sourceOf(bytes.clear()).read(into, at);
            };

        var read = ByteBuffer.allocate(100 + CONTENT.length);
        new PackedFile(counted, bytes.limit(), STAMP, 0, Source.EMPTY).read(read, 0);

        assertThat(read.position(100)).isEqualTo(ByteBuffer.wrap(CONTENT));
        assertThat(readBytes[0]).isLessThan(zeros * 3L / 2);
      }
    }
  }

  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    ByteBuffer edits = ByteBuffer.wrap(input);
    boolean forges = edits.hasRemaining() && (edits.get() & 1) == 0;
    int pieceBytes = edits.hasRemaining() ? 100 + 16 * Byte.toUnsignedInt(edits.get()) : 100;
    var disk = new SimDisk(new SimLoop(new Scheduler(1)));
    try (Disk.File file = disk.openOrCreate("packed");
        Disk.File patch = disk.openOrCreate("patch")) {
      var writer = new BlockWriter(file, STAMP, 0, BLOCK_BYTES, ByteBuffer.allocate(4096), 0);
      writer.add(ByteBuffer.wrap(CONTENT), 0, true);
      writer.flush();
      long fileBytes = writer.fileEnd();
      while (edits.remaining() >= EDIT_BYTES) {
        edit(file, edits);
      }
      if (forges) {
        forgeChecksums(file);
      }

      byte[] read = read(new PackedFile(file::read, fileBytes, STAMP, pieceBytes, patch::read));
      for (int at = 0; at < CONTENT.length; at += pieceBytes) {
        var piece = ByteBuffer.wrap(CONTENT).slice(at, Math.min(pieceBytes, CONTENT.length - at));
        new PackedFile(file::read, fileBytes, STAMP, BlockPlaces.UNKNOWN, patch::read)
            .mend(
                piece,
                at,
                CONTENT.length,
                false,
                new UnreadablePages(disk, file),
                BLOCK_BYTES,
                patch::write);
      }

      if (!forges) {
        for (int i = 0; i < read.length; i++) {
          read[i] = read[i] == 0 ? CONTENT[i] : read[i];
        }
        assertThat(read).isEqualTo(CONTENT);
        assertThat(read(new PackedFile(file::read, fileBytes, STAMP, 0, patch::read)))
            .isEqualTo(CONTENT);
      }
    }
  }

  private static byte[] read(PackedFile file) throws IOException {
    byte[] content = new byte[CONTENT.length];
    file.read(ByteBuffer.wrap(content), 0);
    return content;
  }

  private static void edit(Disk.File file, ByteBuffer edits) throws IOException {
    long position = edits.getChar() % Math.max(1, file.size());
    int kind = edits.get() & 7;
    ByteBuffer value = ByteBuffer.allocate(Character.BYTES).putChar(0, edits.getChar());
    switch (kind) {
      case 0 -> file.truncate(position);
      case 1 -> file.write(ByteBuffer.allocate(1 + value.getChar(0) % 4096), position);
      default -> file.write(value, position);
    }
  }

  private static void forgeChecksums(Disk.File file) throws IOException {
    var bytes = ByteBuffer.allocate((int) file.size());
    file.read(bytes, 0);
    for (int at = 0; at + Block.HEADER_BYTES <= bytes.limit(); at++) {
      Block block = Block.claimedBy(bytes, at, at, STAMP);
      if (block != null && block.fileEnd() <= bytes.limit()) {
        ByteBuffer stored = bytes.slice(at + Block.HEADER_BYTES, block.storedBytes());
        block.write(stored, STAMP, bytes.position(at));
      }
    }
    file.write(bytes.clear(), 0);
  }
}
