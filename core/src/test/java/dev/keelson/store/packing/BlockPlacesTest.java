package dev.keelson.store.packing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.store.StoreSettings;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BlockPlacesTest {
  private static final int BLOCKS = 500_000;
  private static final int BYTES = 150;

  @Test
  void aSegmentOfTinyBlocksLeavesFewPlacesAndThoseThatItsIndexNeeds() {
    var places = new BlockPlaces();
    for (long i = 0; i < BLOCKS; i++) {
      places.add(new Block(i, i * BYTES, BYTES, BYTES, true));
    }

    assertThat(LongStream.range(0, BLOCKS).map(i -> places.before(i * BYTES)).distinct().count())
        .isLessThan(8_192);
    int strideBytes = StoreSettings.of(1, 64 << 20).indexStrideBytes();
    for (long at = 0; at < (long) BLOCKS * BYTES; at += strideBytes) {
      assertThat(places.before(at / BYTES * BYTES)).isEqualTo(at / BYTES);
    }
  }
}
