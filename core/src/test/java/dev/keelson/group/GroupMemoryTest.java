package dev.keelson.group;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.junit.jupiter.api.Test;

/** What groups hold follows the node's memory. */
class GroupMemoryTest {
  private static final int MEMBER_BYTES = 500_000;

  private final GroupCluster rig = new GroupCluster();

  @Test
  void membersBeyondThePartitionsShareAreRefused() {
    List<CompletableFuture<JoinGroupResponseData>> joins =
        IntStream.range(0, 12).mapToObj(this::join).toList();

    assertThat(joins.stream().map(rig::await).filter(joined -> joined.errorCode() == 0))
        .hasSizeBetween(1, (int) (GroupCluster.STATE_BYTES / 8 / MEMBER_BYTES));
  }

  @Test
  void crowdThatAsksForALargeAnswerIsToldToTryAgain() {
    JoinGroupResponseData joined = rig.await(join(0));
    var sync =
        new SyncGroupRequestData().setGroupId(GroupCluster.GROUP).setMemberId(joined.memberId());
    sync.setGenerationId(joined.generationId());
    rig.await(rig.call(rig.coordinator(), sync, 3, _ -> new SyncGroupResponseData()));
    var describe = new DescribeGroupsRequestData().setGroups(List.of(GroupCluster.GROUP));

    List<CompletableFuture<DescribeGroupsResponseData>> answers =
        Stream.generate(
                () ->
                    rig.call(rig.coordinator(), describe, 5, _ -> new DescribeGroupsResponseData()))
            .limit(100)
            .toList();

    assertThat(answers.stream().map(rig::await).filter(answer -> !answer.groups().isEmpty()))
        .hasSizeBetween(1, 6);
    assertThat(rig.describe().members()).hasSize(1);
  }

  private CompletableFuture<JoinGroupResponseData> join(int member) {
    var request =
        new JoinGroupRequestData().setGroupId(GroupCluster.GROUP).setProtocolType("bulky");
    request.setSessionTimeoutMs(10_000).setRebalanceTimeoutMs(10_000);
    request.setGroupInstanceId("member " + member);
    var protocol = new JoinGroupRequestProtocol().setName("range");
    request.protocols().add(protocol.setMetadata("x".repeat(MEMBER_BYTES).getBytes(UTF_8)));
    return rig.call(
        rig.coordinator(), request, 5, e -> new JoinGroupResponseData().setErrorCode(e.code()));
  }
}
