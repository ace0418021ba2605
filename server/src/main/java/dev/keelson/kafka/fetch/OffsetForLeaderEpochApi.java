package dev.keelson.kafka.fetch;

import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.Countdown;
import dev.keelson.kafka.routing.Routing;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/**
 * Tells a consumer where a leader epoch ended. An end that is too low would rewind it, and an
 * unknown epoch would make it skip messages, so only a confirmed leader answers.
 */
public final class OffsetForLeaderEpochApi implements Api<OffsetForLeaderEpochRequestData> {
  private final Routing routing;

  public OffsetForLeaderEpochApi(Routing routing) {
    this.routing = routing;
  }

  @Override
  public Signature<OffsetForLeaderEpochRequestData> signature() {
    return new Signature<>(
        ApiKeys.OFFSET_FOR_LEADER_EPOCH, 2, 4, OffsetForLeaderEpochRequestData::new);
  }

  @Override
  public void handle(Call call, OffsetForLeaderEpochRequestData request) {
    call.holdLaterRequests();
    var response = new OffsetForLeaderEpochResponseData();
    var parts = new Countdown(() -> call.reply(response));
    for (var topic : request.topics()) {
      var answers = new OffsetForLeaderTopicResult().setTopic(topic.topic());
      response.topics().add(answers);
      for (var asked : topic.partitions()) {
        var answer = new EpochEndOffset().setPartition(asked.partition());
        answers.partitions().add(answer);
        parts.begin();
        routing.confirmLeader(
            call,
            new Routing.Question(
                AclOperation.DESCRIBE,
                topic.topic(),
                asked.partition(),
                asked.currentLeaderEpoch()),
            leadership -> {
              // Any other epoch was never this partition's, and the answer's defaults say so.
              if (asked.leaderEpoch() < 0 || asked.leaderEpoch() > leadership.epoch()) {
                parts.end();
                return;
              }
              leadership
                  .reader()
                  .endOfEpoch(
                      asked.leaderEpoch(),
                      end -> {
                        if (end == null) {
                          answer.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
                        } else {
                          answer.setLeaderEpoch(end.epoch()).setEndOffset(end.endOffset());
                        }
                        parts.end();
                      });
            },
            error -> {
              answer.setErrorCode(error.code());
              parts.end();
            });
      }
    }
    parts.seal();
  }
}
