package dev.keelson.http.groups;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.partition.OffsetJump;
import dev.keelson.status.streams.StreamView;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LagTest {
  /** A stream that was made again at 100, and then restored twice from the same ten messages. */
  private final StreamView.Log log =
      new StreamView.Log(
          1, 1, 100, 5_003, 0, List.of(new OffsetJump(110, 2_000), new OffsetJump(110, 5_000)), 0);

  @ParameterizedTest
  @CsvSource({"0, 13", "100, 13", "104, 9", "110, 3", "3000, 3", "5001, 2", "5003, 0", "6000, 0"})
  void onlyMessagesCount(long committedOffset, long lag) {
    assertThat(log.messagesFrom(committedOffset)).isEqualTo(lag);
  }
}
