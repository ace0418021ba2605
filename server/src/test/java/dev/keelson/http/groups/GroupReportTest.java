package dev.keelson.http.groups;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.junit.jupiter.api.Test;

class GroupReportTest {
  @Test
  void totalLagIsUnknownToANodeThatHasNotHeardOfOneOfTheGroupsStreams() {
    var committed = new OffsetFetchResponseTopic().setName("new");
    committed.partitions().add(new OffsetFetchResponsePartition().setCommittedOffset(7));
    var answers =
        new GroupReport.Answers(
            GroupView.Type.CLASSIC,
            new DescribedGroup().setGroupId("dispatch").setGroupState("Empty"),
            new OffsetFetchResponseData().setTopics(List.of(committed)));

    assertThat(new GroupReport(answers, Map.of()).view(Map.of()).lag()).isNull();
  }
}
