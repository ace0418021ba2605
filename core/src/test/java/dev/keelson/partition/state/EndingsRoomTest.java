package dev.keelson.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EndingsRoomTest {
  private final EndingsRoom room = new EndingsRoom(10);
  private final List<String> forgotten = new ArrayList<>();

  @Test
  void theLongestIdleForgetsFirst() {
    search("first", 4).onIdle(4);
    search("second", 4).onIdle(4);

    search("third", 4);

    assertThat(forgotten).containsExactly("first");
  }

  @Test
  void searchesUnderWayForgetNothingAndStopShort() {
    search("first", 9);

    assertThat(search("second", 0).take()).isFalse();
    assertThat(forgotten).isEmpty();
  }

  private EndingsRoom.Share search(String name, int endings) {
    EndingsRoom.Share share = room.new Share(() -> forgotten.add(name));
    share.onSearch();
    for (int i = 0; i < endings; i++) {
      assertThat(share.take()).isTrue();
    }
    return share;
  }
}
