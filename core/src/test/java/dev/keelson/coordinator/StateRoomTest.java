package dev.keelson.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StateRoomTest {
  @Test
  void whatARecoveryGaveUpComesBackThoughItsUserHasUsedItsShare() {
    var room = new StateRoom(() -> 1_000);
    room.charge("fleet", 1_050);

    assertThat(room.allows("fleet", 100, true)).isFalse();
    assertThat(room.allowsBack(100)).isTrue();
    assertThat(room.allowsBack(400)).as("beyond the bound on the heap").isFalse();
  }
}
