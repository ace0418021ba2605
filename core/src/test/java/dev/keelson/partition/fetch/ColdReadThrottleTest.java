package dev.keelson.partition.fetch;

import static dev.keelson.loop.Nanos.millis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.Scheduler;
import dev.keelson.sim.SimLoop;
import dev.keelson.store.StoredLog.Read;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Any read may bring back a batch of 8 MiB, however little it asks for. */
class ColdReadThrottleTest {
  private final Scheduler time = new Scheduler(1);
  private final SimLoop control = new SimLoop(time);
  private final DiskReads replays =
      new DiskReads(control.loops().shardOf(1), new ColdReadThrottle(control, () -> 0));
  private final Queue<Consumer<Read>> onDisk = new ArrayDeque<>();
  private final List<Read> answers = new ArrayList<>();

  @Test
  void crowdOfReadersHasOnlyAFewReadsOnTheDiskAtOnce() {
    read(100);

    for (time.runFor(millis(1)); !onDisk.isEmpty(); time.runFor(millis(1))) {
      assertThat(onDisk).hasSizeLessThanOrEqualTo(ColdReadThrottle.MAX_READS);
      onDisk.remove().accept(new Read.Entries(0, List.of()));
    }

    assertThat(answers).hasSize(100);
  }

  @Test
  void queueForAFrozenDiskIsBounded() {
    read(ColdReadThrottle.MAX_READS + ColdReadThrottle.MAX_WAITING + 3);

    time.runFor(millis(200));

    assertThat(answers).containsExactly(new Read.Gone(), new Read.Gone(), new Read.Gone());
  }

  private void read(int readers) {
    for (int reader = 0; reader < readers; reader++) {
      replays.begin(1, (_, done) -> onDisk.add(done), answers::add);
    }
  }
}
