package dev.keelson.kafka.share;

import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.record.Refusal;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.message.ShareAcknowledgeRequestData;
import org.apache.kafka.common.message.ShareAcknowledgeResponseData;
import org.apache.kafka.common.message.ShareAcknowledgeResponseData.LeaderIdAndEpoch;
import org.apache.kafka.common.message.ShareAcknowledgeResponseData.PartitionData;
import org.apache.kafka.common.message.ShareAcknowledgeResponseData.ShareAcknowledgeTopicResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** Finishes or renews jobs without asking for more. It can end its session too. */
public record ShareAcknowledgeApi(ShareSessions sessions)
    implements Api<ShareAcknowledgeRequestData> {
  @Override
  public Signature<ShareAcknowledgeRequestData> signature() {
    return new Signature<>(ApiKeys.SHARE_ACKNOWLEDGE, 1, 2, ShareAcknowledgeRequestData::new);
  }

  @Override
  public void handle(Call call, ShareAcknowledgeRequestData request) {
    var head =
        new ShareSessions.Head(request.groupId(), request.memberId(), request.shareSessionEpoch());
    ShareSessions.Refuser refuser =
        (error, message) ->
            call.reply(
                new ShareAcknowledgeResponseData()
                    .setErrorCode(error.code())
                    .setErrorMessage(message));
    if (head.opens()) {
      refuser.refuse(Errors.INVALID_SHARE_SESSION_EPOCH, "Only a fetch can open a share session.");
      return;
    }
    Map<SharePartition, Acknowledgments> all = acknowledgmentsIn(request);
    sessions.enter(
        call,
        head,
        session ->
            sessions
                .waiters()
                .awaitTopics(
                    call,
                    () -> all.keySet().stream().allMatch(session::exists),
                    () -> carryOut(call, session, all, head.closes())),
        refuser);
  }

  private static void carryOut(
      Call call, ShareSession session, Map<SharePartition, Acknowledgments> all, boolean closes) {
    session.acknowledge(
        call,
        all,
        results -> {
          Runnable reply = () -> call.reply(responseTo(results, session.lockMillis()));
          if (closes) {
            session.close(reply);
          } else {
            reply.run();
          }
        });
  }

  private static Map<SharePartition, Acknowledgments> acknowledgmentsIn(
      ShareAcknowledgeRequestData request) {
    Map<SharePartition, Acknowledgments> all = new TreeMap<>();
    for (var topic : request.topics()) {
      for (var partition : topic.partitions()) {
        for (var batch : partition.acknowledgementBatches()) {
          all.computeIfAbsent(
                  new SharePartition(topic.topicId(), partition.partitionIndex()),
                  _ -> new Acknowledgments(request.isRenewAck()))
              .add(batch.firstOffset(), batch.lastOffset(), batch.acknowledgeTypes());
        }
      }
    }
    return all;
  }

  /** The results are sorted. No leader is named, since the next fetch will do that. */
  private static ShareAcknowledgeResponseData responseTo(
      Map<SharePartition, Refusal> results, int lockMillis) {
    var response = new ShareAcknowledgeResponseData().setAcquisitionLockTimeoutMs(lockMillis);
    ShareAcknowledgeTopicResponse topic = null;
    for (var result : results.entrySet()) {
      if (topic == null || !topic.topicId().equals(result.getKey().topicId())) {
        topic = new ShareAcknowledgeTopicResponse().setTopicId(result.getKey().topicId());
        response.responses().add(topic);
      }
      topic
          .partitions()
          .add(
              new PartitionData()
                  .setPartitionIndex(result.getKey().number())
                  .setErrorCode(result.getValue().code())
                  .setErrorMessage(result.getValue().message())
                  .setCurrentLeader(new LeaderIdAndEpoch().setLeaderId(-1).setLeaderEpoch(-1)));
    }
    return response;
  }
}
