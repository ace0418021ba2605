package dev.keelson.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoomWaitTest {
  private static final int EIO = 5;
  private static final int ENOSPC = 28;
  private static final int EDQUOT = 122;

  private final RoomWait room = new RoomWait();
  private final List<Boolean> waitingAtEachTry = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {ENOSPC, EDQUOT})
  void aWriteThatFindsNoRoomWaitsVisiblyAndIsMadeAgain(int errno) throws IOException {
    room.waitFromNowOn();

    assertThat(room.persist(() -> failOnce(errno))).isEqualTo(2);

    assertThat(waitingAtEachTry).containsExactly(false, true);
    assertThat(room.isWaiting()).isFalse();
  }

  @Test
  void anyOtherFailureStands() {
    room.waitFromNowOn();

    assertThatThrownBy(() -> room.persist(() -> failOnce(EIO))).hasMessage(RoomWait.wordsFor(EIO));
  }

  @Test
  void aStartDoesNotWait() {
    assertThatThrownBy(() -> room.persist(() -> failOnce(ENOSPC))).isInstanceOf(IOException.class);
  }

  /** The words are German where Debian's libc-l10n is installed. */
  @Test
  void aFullDiskIsRecognisedInAnotherLanguage() throws IOException, InterruptedException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    var command =
        new ProcessBuilder(
            java, "-cp", System.getProperty("java.class.path"), WriteToAFullDevice.class.getName());
    command.environment().put("LC_ALL", "C.UTF-8");
    command.environment().put("LANGUAGE", "de");

    Process process = command.redirectErrorStream(true).start();

    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  static final class WriteToAFullDevice {
    private WriteToAFullDevice() {}

    static void main() throws IOException {
      var room = new RoomWait();
      room.waitFromNowOn();
      room.persist(
          () -> {
            try (var out = new FileOutputStream(room.isWaiting() ? "/dev/null" : "/dev/full")) {
              out.write(0);
              return true;
            }
          });
    }
  }

  private int failOnce(int errno) throws IOException {
    waitingAtEachTry.add(room.isWaiting());
    if (waitingAtEachTry.size() == 1) {
      throw new IOException(RoomWait.wordsFor(errno));
    }
    return waitingAtEachTry.size();
  }
}
