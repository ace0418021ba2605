package dev.keelson.peer.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.BufferPool;
import dev.keelson.loop.KeptBuffers;
import dev.keelson.peer.transport.Parcels.Parcel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ParcelsTest {
  private record Sent(Parcel parcel, ByteBuffer bytes) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final KeptBuffers kept = new KeptBuffers();
  private final Parcels parcels = new Parcels(kept.new Keeper(), new BufferPool(kept));
  private final Set<ByteBuffer> blocks = Collections.newSetFromMap(new IdentityHashMap<>());

  @Test
  void aParcelKeepsItsBytesWhileOthersAreReleasedInAnyOrder() {
    List<Sent> held = new ArrayList<>();
    for (int i = 0; i < 5_000; i++) {
      held.add(send(1 + random.nextInt(1 << random.nextInt(18))));
      while (held.size() > random.nextInt(300)) {
        Sent sent = held.remove(random.nextInt(held.size()));
        Parcel parcel = sent.parcel;
        assertThat(parcel.block().bytes.slice(parcel.from(), parcel.to() - parcel.from()))
            .isEqualTo(sent.bytes);
        parcel.release();
      }
    }
  }

  @Test
  void aLinkWhoseLoopsKeepUpMakesNoMoreBlocks() {
    for (int i = 0; i < 1_000; i++) {
      List.of(send(20_000), send(100), send(9_000)).forEach(sent -> sent.parcel.release());
    }

    assertThat(blocks).hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void aStuckLoopHoldsOnlyAFewBlocksBeyondItsOwnBytes() {
    for (int i = 0; i < 1_000; i++) {
      send(100);
      send(30_000).parcel.release();
    }

    assertThat(blocks.stream().filter(block -> block.capacity() == Parcels.BLOCK_BYTES))
        .hasSize(Parcels.MAX_BLOCKS);
  }

  private Sent send(int length) {
    byte[] frame = new byte[7 + length];
    random.nextBytes(frame);
    Parcel parcel = parcels.copy(ByteBuffer.wrap(frame), 7, frame.length);
    blocks.add(parcel.block().bytes);
    return new Sent(parcel, ByteBuffer.wrap(frame, 7, length));
  }
}
