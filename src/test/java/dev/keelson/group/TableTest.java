package dev.keelson.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.group.Fact.Offset;
import dev.keelson.group.Fact.Summary;
import org.junit.jupiter.api.Test;

class TableTest {
  private static final long STREAM_BYTES = Limits.MOST_STREAM_BYTES;
  private static final long GROUP_BYTES = Limits.groupBytes(STREAM_BYTES);
  private static final Offset OFFSET = new Offset(1, 7, 1, "x".repeat(1000), 0, 1);

  private final Table table = new Table(STREAM_BYTES);

  @Test
  void fullGroupCanStillMoveItsOffsetsAndLeavesRoomForOthers() {
    fill("greedy");

    assertThat(table.weightBytes()).isBetween(GROUP_BYTES - 4096, GROUP_BYTES);
    assertThat(fits(Key.offset("greedy", "scans", 0))).isTrue();
    assertThat(fits(Key.offset("modest", "scans", 0))).isTrue();
  }

  @Test
  void groupsTogetherAreBoundedAndRemovalGivesTheRoomBack() {
    for (int group = 0; group < 8; group++) {
      fill("group" + group);
    }
    assertThat(table.weightBytes()).isLessThanOrEqualTo(STREAM_BYTES);
    assertThat(fits(Key.offset("latecomer", "scans", 0))).isFalse();

    table.offsetKeys("group1").forEach(key -> table.apply(key, null));

    assertThat(fits(Key.offset("latecomer", "scans", 0))).isTrue();
  }

  @Test
  void numberOfGroupsIsBounded() {
    for (int group = 0; group < Limits.GROUPS_PER_STREAM; group++) {
      table.apply(Key.summary("group" + group), Summary.ofNewGroup(0));
    }

    assertThat(fits(Key.offset("group0", "scans", 0))).isTrue();
    assertThat(fits(Key.offset("latecomer", "scans", 0))).isFalse();
  }

  private void fill(String group) {
    for (int partition = 0; fits(Key.offset(group, "scans", partition)); partition++) {
      table.apply(Key.offset(group, "scans", partition), OFFSET);
    }
  }

  private boolean fits(Key key) {
    return table.hasRoom(key.group(), table.growthBytes(key, OFFSET));
  }
}
