package dev.keelson.group.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.group.state.GroupRecord.Offset;
import dev.keelson.group.state.GroupRecord.Summary;
import dev.keelson.sim.Simulation;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GroupSurveyTest {
  @Test
  void groupThatDoesNotFitIsLeftOutWholeAndCounted() {
    var cluster = Simulation.ofNodes(1);
    var loop = cluster.node(1).loop();
    var tables =
        Stream.of(tableWith("a", 3000), tableWith("b", 3000), tableWith("c", 10))
            .map(table -> new GroupSurvey.Source(loop, table))
            .toList();
    var surveyed = new CompletableFuture<GroupSurvey.Result>();

    loop.execute(() -> new GroupSurvey(tables, _ -> true, 5000, surveyed::complete).run());
    cluster.await("the survey", surveyed::isDone);

    assertThat(surveyed.join().groups()).map(size -> size.group()).containsExactly("a", "c");
    assertThat(surveyed.join().offsets()).hasSize(3010);
    assertThat(surveyed.join().omittedGroups()).isOne();
  }

  private static GroupRecordTable tableWith(String group, int offsets) {
    var table = new GroupRecordTable(1 << 20);
    table.apply(GroupRecordKey.summary(group), Summary.ofNewGroup(0));
    for (int partition = 0; partition < offsets; partition++) {
      table.apply(
          GroupRecordKey.offset(group, "scans", partition), new Offset(1, 7, 0, "", 0, 1, 0));
    }
    return table;
  }
}
