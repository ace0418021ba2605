package dev.keelson.partition.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.partition.Partitions;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ObjectPackerTest {
  @AutoClose private final ObjectPacker packer = new ObjectPacker();

  @Test
  void aBlockOfSeveralPiecesComesBackAsItWas() {
    byte[] content = events(ObjectPacker.LONG_BYTES - 5);

    byte[] stored = packer.pack(content);

    assertThat(stored.length).isLessThan(content.length / 4);
    assertThat(packer.unpack(stored, content.length)).isEqualTo(content);
  }

  @Test
  void aPhotoDoesNotKeepTheNextBlockFromBeingPacked() {
    byte[] photo = new byte[256 << 10];
    new Random(1).nextBytes(photo);

    assertThat(packer.pack(photo)).isSameAs(photo);
    assertThat(packer.pack(events(photo.length)).length).isLessThan(photo.length / 4);
  }

  @Test
  void everyBatchIsPackedInTheBucket() {
    packer.packingLongBlocks(true);
    byte[] largest = events(Partitions.MAX_BATCH_BYTES + 100);

    assertThat(packer.pack(events(3 << 20)).length).as("a batch of 3 MiB").isLessThan(1 << 20);
    byte[] stored = packer.pack(largest);
    assertThat(stored.length).isLessThan(largest.length / 4);
    assertThat(packer.unpack(stored, largest.length)).isEqualTo(largest);
  }

  @Test
  void aLongBlockStaysAsItIsWhileANodeMayBeUnableToUnpackIt() {
    byte[] content = events(ObjectPacker.LONG_BYTES + 1);

    assertThat(packer.pack(content)).isSameAs(content);
  }

  private static byte[] events(int bytes) {
    byte[] content = new byte[bytes];
    for (int i = 0; i < bytes; i++) {
      content[i] = (byte) (i % 100 == 0 ? i / 1_000 : 'a' + i % 7);
    }
    return content;
  }
}
