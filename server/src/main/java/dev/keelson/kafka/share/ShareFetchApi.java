package dev.keelson.kafka.share;

import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.message.ShareFetchRequestData;
import org.apache.kafka.common.message.ShareFetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/**
 * Checks a request for jobs, and brings its session up to date. {@link ShareFetch} does the rest.
 */
public record ShareFetchApi(ShareSessions sessions) implements Api<ShareFetchRequestData> {
  /** More than a client has between a stream's deletion and its next look at the metadata. */
  private static final int MAX_UNKNOWN_PARTITIONS = 1_000;

  @Override
  public Signature<ShareFetchRequestData> signature() {
    return new Signature<>(ApiKeys.SHARE_FETCH, 1, 2, ShareFetchRequestData::new);
  }

  @Override
  public void handle(Call call, ShareFetchRequestData request) {
    var head =
        new ShareSessions.Head(request.groupId(), request.memberId(), request.shareSessionEpoch());
    ShareSessions.Refuser refuser =
        (error, message) ->
            call.reply(
                new ShareFetchResponseData().setErrorCode(error.code()).setErrorMessage(message));
    List<SharePartition> added = new ArrayList<>();
    Map<SharePartition, Acknowledgments> acknowledgments = new TreeMap<>();
    for (var topic : request.topics()) {
      for (var each : topic.partitions()) {
        var partition = new SharePartition(topic.topicId(), each.partitionIndex());
        added.add(partition);
        for (var batch : each.acknowledgementBatches()) {
          acknowledgments
              .computeIfAbsent(partition, _ -> new Acknowledgments(request.isRenewAck()))
              .add(batch.firstOffset(), batch.lastOffset(), batch.acknowledgeTypes());
        }
      }
    }
    if (head.opens() && !acknowledgments.isEmpty()) {
      refuser.refuse(Errors.INVALID_REQUEST, "A session's first fetch can acknowledge nothing.");
    } else if (request.isRenewAck()
        && (request.maxBytes() | request.minBytes() | request.maxRecords() | request.maxWaitMs())
            != 0) {
      refuser.refuse(
          Errors.INVALID_REQUEST, "A fetch that renews must have no limits and no wait.");
    } else {
      sessions.enter(
          call,
          head,
          session -> {
            if (session.update(added, forgottenIn(request))
                && session.partitions().stream().filter(each -> !session.exists(each)).count()
                    <= MAX_UNKNOWN_PARTITIONS) {
              new ShareFetch(sessions, session, call, request, head.closes())
                  .start(acknowledgments);
            } else {
              session.close(() -> {});
              refuser.refuse(
                  Errors.SHARE_SESSION_LIMIT_REACHED,
                  "This node has no room for so many partitions, or does not know them.");
            }
          },
          refuser);
    }
  }

  private static List<SharePartition> forgottenIn(ShareFetchRequestData request) {
    List<SharePartition> forgotten = new ArrayList<>();
    for (var topic : request.forgottenTopicsData()) {
      topic.partitions().forEach(each -> forgotten.add(new SharePartition(topic.topicId(), each)));
    }
    return forgotten;
  }
}
