package dev.keelson.kafka.fetch;

import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.kafka.routing.Routing;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.NodeEndpoint;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;

/** Assembles the answer to one fetch. */
final class FetchResponseBuilder {
  private static final int FIRST_VERSION_WITH_LEADERS = 12;
  private static final int FIRST_VERSION_WITH_ADDRESSES = 16;

  private final Routing routing;
  private final short version;
  private final int maxBytes;
  private final FetchResponseData response;
  private int bytes;

  FetchResponseBuilder(Routing routing, short version, int sessionId, int maxBytes) {
    this.routing = routing;
    this.version = version;
    this.maxBytes = maxBytes;
    this.response = new FetchResponseData().setSessionId(sessionId);
  }

  FetchResponseData response() {
    return response;
  }

  void add(FetchCursor cursor) {
    // The first batches go whatever their size, or a consumer could be stuck behind a large one.
    boolean fits = bytes == 0 || bytes + cursor.stagedBytes() <= maxBytes;
    if (fits) {
      bytes += cursor.stagedBytes();
    }
    LeaderAndEpoch hint = cursor.hint();
    PartitionData partition = cursor.answer(fits);
    if (hint != null && partition.errorCode() != 0) {
      addLeaderHint(hint, partition);
    }
    topicOf(cursor.key).partitions().add(partition);
  }

  private FetchableTopicResponse topicOf(FetchCursor.Key key) {
    FetchableTopicResponse last =
        response.responses().isEmpty() ? null : response.responses().getLast();
    if (last == null
        || !last.topic().equals(key.topic())
        || !last.topicId().equals(key.topicId())) {
      last = new FetchableTopicResponse().setTopic(key.topic()).setTopicId(key.topicId());
      response.responses().add(last);
    }
    return last;
  }

  private void addLeaderHint(LeaderAndEpoch leader, PartitionData partition) {
    if (version >= FIRST_VERSION_WITH_LEADERS) {
      partition.currentLeader().setLeaderId(leader.node()).setLeaderEpoch(leader.epoch());
    }
    Node node = routing.node(leader.node());
    if (version >= FIRST_VERSION_WITH_ADDRESSES
        && node != null
        && response.nodeEndpoints().find(node.id()) == null) {
      response
          .nodeEndpoints()
          .add(
              new NodeEndpoint()
                  .setNodeId(node.id())
                  .setHost(node.kafka().host())
                  .setPort(node.kafka().port())
                  .setRack(Routing.rackOf(node)));
    }
  }
}
