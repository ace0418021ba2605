package dev.keelson.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DroppedDevicesTest {
  private final ProducerStates producers = new ProducerStates();
  private final Map<Long, Long> lastOffsets = new HashMap<>();
  private long endOffset;

  private void write(long key) {
    lastOffsets.put(key, endOffset);
    producers.record(key, true, 0, 0, (short) 0, 0, 1, endOffset++);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void noDeviceWithARetainedMessagePassesForNew(long seed) {
    var random = new SplittableRandom(seed);
    long startOffset = 0;
    for (int step = 0; step < 1_000; step++) {
      long recentOffset = Math.max(0, endOffset - random.nextInt(1 << random.nextInt(12)));
      switch (random.nextInt(20)) {
        case 0 -> producers.setDropped(null); // As in a snapshot from release 0.4.0.
        case 1, 2 -> encodeAndDecode();
        case 3, 4, 5 -> startOffset = recentOffset; // `stream restore` can take it back.
        case 6, 7, 8, 9 -> producers.forgetBelow(ForgottenBelow.both(recentOffset));
        default -> random.longs(random.nextInt(100), 1, 2_000).forEach(this::write);
      }
      producers.setStart(startOffset);

      long start = startOffset;
      assertThat(lastOffsets.entrySet())
          .noneMatch(
              last ->
                  last.getValue() >= start
                      && producers.get(last.getKey()) == null
                      && !producers.mayHaveDropped(last.getKey()));
    }
  }

  private void encodeAndDecode() {
    DroppedDevices filter = producers.dropped();
    if (filter != null) {
      var out = new Encoder();
      filter.write(out);
      producers.setDropped(DroppedDevices.read(new Decoder(out.written())));
    }
  }

  @Test
  void fewNewDevicesAreLookedForOnceHalfOfAllHaveLeftMemory() {
    LongStream.rangeClosed(1, 20_000).forEach(this::write);

    producers.forgetBelow(ForgottenBelow.both(10_000));

    assertThat(LongStream.range(30_000, 40_000).filter(producers::mayHaveDropped).count())
        .isLessThan(50);
  }
}
