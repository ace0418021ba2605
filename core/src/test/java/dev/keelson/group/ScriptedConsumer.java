package dev.keelson.group;

import static dev.keelson.group.GroupCluster.GROUP;
import static dev.keelson.group.GroupCluster.TOPIC;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.cluster.Requester;
import dev.keelson.sim.SimNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** A consumer that sends only what a test tells it to, to one node, and retries nothing. */
final class ScriptedConsumer {
  /** What {@link #fetch} gives for an error. */
  static final long REFUSED = -2;

  private final GroupCluster rig;
  SimNode via;
  Requester requester = Requester.NONE;
  @Nullable String instance;
  String protocol = "range";
  int joinVersion = 5;
  int commitVersion = 7;
  long retentionMillis = -1;
  String memberId = "";
  int generation = -1;
  String assignment = "";
  private List<JoinGroupResponseMember> led = List.of();

  ScriptedConsumer(GroupCluster rig, SimNode via) {
    this.rig = rig;
    this.via = via;
  }

  /** With a session of 10 s, and 30 s for a rebalance. */
  CompletableFuture<Errors> join() {
    var request = new JoinGroupRequestData().setGroupId(GROUP).setProtocolType("consumer");
    request.setMemberId(memberId).setGroupInstanceId(instance);
    request.setSessionTimeoutMs(10_000).setRebalanceTimeoutMs(30_000);
    request.protocols().add(new JoinGroupRequestProtocol().setName(protocol));
    return rig.call(
            via,
            "",
            requester,
            request,
            joinVersion,
            e -> new JoinGroupResponseData().setErrorCode(e.code()))
        .thenCompose(
            response -> {
              Errors error = Errors.forCode(response.errorCode());
              if (error == Errors.MEMBER_ID_REQUIRED) {
                memberId = response.memberId();
                return join();
              }
              if (error == Errors.NONE) {
                memberId = response.memberId();
                generation = response.generationId();
                led = response.members();
              }
              return CompletableFuture.completedFuture(error);
            });
  }

  /** As leader, it gives each member {@link #expectedAssignment}. */
  CompletableFuture<Errors> sync() {
    var request = new SyncGroupRequestData().setGroupId(GROUP).setGenerationId(generation);
    request.setMemberId(memberId).setGroupInstanceId(instance);
    for (var member : led) {
      var share = new SyncGroupRequestAssignment().setMemberId(member.memberId());
      request.assignments().add(share.setAssignment(shareOf(member.memberId()).getBytes(UTF_8)));
    }
    return rig.call(
            via, request, 3, error -> new SyncGroupResponseData().setErrorCode(error.code()))
        .thenApply(
            response -> {
              assignment = new String(response.assignment(), UTF_8);
              return Errors.forCode(response.errorCode());
            });
  }

  String expectedAssignment() {
    return shareOf(memberId);
  }

  boolean leads() {
    return !led.isEmpty();
  }

  private String shareOf(String member) {
    return member + " in generation " + generation;
  }

  CompletableFuture<Errors> heartbeat() {
    var request = new HeartbeatRequestData().setGroupId(GROUP).setGenerationId(generation);
    request.setMemberId(memberId).setGroupInstanceId(instance);
    return rig.call(
            via,
            "",
            requester,
            request,
            3,
            error -> new HeartbeatResponseData().setErrorCode(error.code()))
        .thenApply(response -> Errors.forCode(response.errorCode()));
  }

  CompletableFuture<Errors> leave() {
    var request = new LeaveGroupRequestData().setGroupId(GROUP).setMemberId(memberId);
    return rig.call(
            via, request, 1, error -> new LeaveGroupResponseData().setErrorCode(error.code()))
        .thenApply(response -> Errors.forCode(response.errorCode()));
  }

  CompletableFuture<Errors> commit(long offset) {
    return commit(0, offset, "");
  }

  CompletableFuture<Errors> commit(int partition, long offset, String metadata) {
    var position = new OffsetCommitRequestPartition().setPartitionIndex(partition);
    position.setCommittedOffset(offset).setCommittedMetadata(metadata);
    var request = new OffsetCommitRequestData().setGroupId(GROUP);
    request.setMemberId(memberId).setGroupInstanceId(instance);
    request.setGenerationIdOrMemberEpoch(generation).setRetentionTimeMs(retentionMillis);
    request
        .topics()
        .add(new OffsetCommitRequestTopic().setName(TOPIC).setPartitions(List.of(position)));
    return rig.call(via, "", requester, request, commitVersion, ScriptedConsumer::failedCommit)
        .thenApply(r -> Errors.forCode(r.topics().getFirst().partitions().getFirst().errorCode()));
  }

  private static OffsetCommitResponseData failedCommit(Errors error) {
    var partition = new OffsetCommitResponsePartition().setErrorCode(error.code());
    return new OffsetCommitResponseData()
        .setTopics(List.of(new OffsetCommitResponseTopic().setPartitions(List.of(partition))));
  }

  CompletableFuture<Long> fetch(int partition) {
    return fetch(TOPIC, partition);
  }

  CompletableFuture<Long> fetch(String name, int partition) {
    var topic = new OffsetFetchRequestTopic().setName(name).setPartitionIndexes(List.of(partition));
    var request = new OffsetFetchRequestData().setGroupId(GROUP).setTopics(List.of(topic));
    return rig.call(via, request, 7, _ -> new OffsetFetchResponseData())
        .thenApply(
            response ->
                response.topics().isEmpty()
                    ? REFUSED
                    : response.topics().getFirst().partitions().getFirst().committedOffset());
  }
}
