package dev.keelson.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.keelson.bench.audit.Payloads;
import dev.keelson.bench.job.Broker;
import dev.keelson.bench.job.KnownLeader;
import dev.keelson.bench.job.Target;
import dev.keelson.bench.result.Workload;
import dev.keelson.bench.result.Workload.Bursts;
import dev.keelson.bench.result.Workload.Sizes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The load that is generated is the load that was asked for. */
class OfferedLoadTest {
  private static final Workload FLEET =
      new Workload(2000, 30_000, 350_000, 0.6, 0, 1, Sizes.USUAL, Bursts.NONE);

  @Test
  void rateRampsUpAndThenBursts() {
    var workload = new Workload(2, 2, 20_000, 0, 3, 3, Sizes.USUAL, Bursts.parse("3,1,4"));
    var arrivals = new Arrivals(workload, new double[] {15_000, 5_000}, new SplittableRandom(1));
    var bySecond = new int[6];
    var bySender = new double[2];
    while (arrivals.hasNext()) {
      bySecond[(int) (arrivals.dueNanos() / Measurements.SECOND_NANOS)]++;
      bySender[arrivals.take()]++;
    }

    int[] expected = {6_000, 16_000, 20_000, 20_000, 20_000, 80_000};
    for (int i = 0; i < expected.length; i++) {
      assertThat(bySecond[i]).isCloseTo(expected[i], withinPercentage(4));
    }
    assertThat(bySender[0] / bySender[1]).isCloseTo(3, withinPercentage(3));
  }

  @Test
  void hotStreamsGetMoreProducersAndEveryStreamGetsOne() {
    int[] producers = FLEET.producersByStream();

    assertThat(Arrays.stream(producers).sum()).isEqualTo(30_000);
    assertThat(producers[1999]).isPositive().isLessThan(producers[0] / 50);
  }

  private static List<Target> targetsOn(int nodes) {
    double[] rates = FLEET.ratesByStream();
    var route = new KnownLeader(new Broker(1, "", 0), 0);
    return IntStream.range(0, 2000)
        .mapToObj(i -> new Target(i, "", "", List.of(i % nodes), route, 0, 0, -1, rates[i], 1))
        .toList();
  }

  @Test
  void machinesThatSeeDifferentReplicasLoadEveryStreamOnce() {
    var loaded =
        IntStream.range(0, 12)
            .boxed()
            .flatMap(shard -> Target.shards(targetsOn(120 - shard), 12).get(shard).stream())
            .map(Target::index);

    assertThat(loaded).hasSize(2000).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void partsCoverEveryStreamOnceAndShareTheRate(boolean areShards) {
    var shards = areShards ? Target.shards(targetsOn(120), 12) : Target.split(targetsOn(120), 12);

    assertThat(shards.stream().flatMap(List::stream)).hasSize(2000).doesNotHaveDuplicates();
    for (List<Target> shard : shards) {
      assertThat(shard.stream().mapToDouble(Target::rate).sum())
          .isCloseTo(350_000 / 12.0, withinPercentage(15));
    }
  }

  @Test
  void messagesHaveTheMeanSizeAndDoNotCompress() throws IOException {
    var payloads = Payloads.of(1, Sizes.USUAL);
    var compressed = new ByteArrayOutputStream();
    int totalBytes = 0;
    try (var out = new GZIPOutputStream(compressed)) {
      for (int sequence = 0; sequence < 5000; sequence++) {
        ByteBuffer message = payloads.message(0, 0, sequence, sequence);
        totalBytes += message.remaining();
        out.write(message.array(), message.arrayOffset(), message.remaining());
      }
    }

    assertThat(totalBytes / 5000).isCloseTo(1024, withinPercentage(3));
    assertThat(compressed.size()).isCloseTo(totalBytes, withinPercentage(2));
  }
}
