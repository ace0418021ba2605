package dev.keelson.store.disk;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoomWaitTest {
  private int looks;
  private int attempts;

  @Test
  void aWriteThatFindsTheDiskFullIsMadeAgainOnceThereIsRoom() throws IOException {
    var room = new RoomWait(() -> ++looks < 4);

    assertThat(room.persist(() -> failOnce("No space left on device"))).isEqualTo(2);
    assertThat(looks).isEqualTo(4);
  }

  @Test
  void theWaitCanBeSeenWhileItLasts() throws IOException {
    var seen = new ArrayList<Boolean>();
    var room = new AtomicReference<>(RoomWait.NONE);
    room.set(new RoomWait(() -> seen.add(requireNonNull(room.get()).isWaiting()) && ++looks < 2));

    requireNonNull(room.get()).persist(() -> failOnce("No space left on device"));

    assertThat(seen).containsExactly(false, true);
    assertThat(requireNonNull(room.get()).isWaiting()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"Input/output error, true", "No space left on device, false"})
  void anyOtherFailureStands(String error, boolean isFull) {
    var room = new RoomWait(() -> isFull && ++looks < 4);

    assertThatThrownBy(() -> room.persist(() -> failOnce(error))).hasMessage(error);
  }

  private int failOnce(String error) throws IOException {
    if (++attempts == 1) {
      throw new IOException(error);
    }
    return attempts;
  }
}
