package dev.keelson.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.Simulation;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class ScratchTest {
  private final Loops loops = Simulation.ofNodes(1).node(1).loop().loops();
  private final Scratch scratch = new Scratch(loops);

  @Test
  void keptBytesOutliveTheNextLoanOfTheSameBuffer() {
    ByteBuffer lent = scratch.borrow(Long.BYTES).putLong(0, 7);
    ByteBuffer kept = Scratch.keep(lent);
    ByteBuffer keptSlice = Scratch.keep(lent.slice());
    scratch.giveBack();

    assertThat(scratch.borrow(Long.BYTES).putLong(0, 8)).isSameAs(lent);
    assertThat(kept.getLong(0)).isEqualTo(7);
    assertThat(keptSlice.getLong(0)).isEqualTo(7);
  }

  @Test
  void aBufferThatFindsNoRoomIsNotKept() {
    loops.keptBuffers().setLimitBytes(900 << 10);
    ByteBuffer lent = scratch.borrow(500_000);
    scratch.giveBack();

    assertThat(scratch.borrow(500_000)).isNotSameAs(lent);
  }

  @Test
  void loanWithinALoanHasBytesOfItsOwn() {
    ByteBuffer outer = scratch.borrow(Long.BYTES).putLong(0, 7);
    scratch.borrow(Long.BYTES).putLong(0, 8);

    assertThat(outer.getLong(0)).isEqualTo(7);
  }
}
