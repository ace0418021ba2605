package dev.keelson.store.engine;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.raft.Entry;
import dev.keelson.store.StoredLog;
import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What checkpoints and starts take of the heap. */
class LargeStateTest {
  private final StoreRig rig = new StoreRig(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 20_000})
  void startKeepsLargeEntriesThatAreNotCommittedOffTheHeap(int millisBeforeStart) {
    StoredLog log = rig.newLog(1);
    for (int index = 1; index <= 8; index++) {
      log.append(new Entry(index, 1, Entry.Kind.DATA, 1, 0, ByteBuffer.allocate(4_000)));
      rig.sync();
    }
    rig.runMillis(millisBeforeStart);

    rig.cutPowerAndStart();

    for (int index = 1; index <= 8; index++) {
      ByteBuffer payload = requireNonNull(rig.log(1).cached(index)).payload();
      assertThat(payload).isEqualTo(ByteBuffer.allocate(4_000)).matches(ByteBuffer::isDirect);
    }
    assertThat(rig.store.offHeapBytes()).isBetween(32_000L, 33_000L);

    rig.owned(rig.log(1)).commit(8);
    rig.runMillis(60_000);

    assertThat(rig.store.offHeapBytes()).isZero();
  }
}
