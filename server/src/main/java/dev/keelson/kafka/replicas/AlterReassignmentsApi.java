package dev.keelson.kafka.replicas;

import static java.util.Objects.requireNonNullElse;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.routing.MetadataWaiters;
import dev.keelson.kafka.routing.TopicRefusals;
import dev.keelson.record.Refusal;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignablePartition;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignableTopic;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData.ReassignablePartitionResponse;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData.ReassignableTopicResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Starts and cancels moves of partitions to the nodes that an operator names. */
public record AlterReassignmentsApi(Cluster cluster, MetadataWaiters metadataWaiters)
    implements Api<AlterPartitionReassignmentsRequestData> {
  private static final Refusal CHANGES_REPLICATION =
      new Refusal(
          Errors.INVALID_REPLICATION_FACTOR,
          "This would change the number of replicas, which the request does not allow.");

  @Override
  public Signature<AlterPartitionReassignmentsRequestData> signature() {
    return new Signature<>(
        ApiKeys.ALTER_PARTITION_REASSIGNMENTS, 0, 1, AlterPartitionReassignmentsRequestData::new);
  }

  @Override
  public void handle(Call call, AlterPartitionReassignmentsRequestData request) {
    var response =
        new AlterPartitionReassignmentsResponseData()
            .setAllowReplicationFactorChange(request.allowReplicationFactorChange())
            .setErrorMessage(null);
    if (!call.mayOnCluster(AclOperation.ALTER)) {
      Errors error = Errors.CLUSTER_AUTHORIZATION_FAILED;
      call.reply(response.setErrorCode(error.code()).setErrorMessage(error.message()));
      return;
    }
    call.holdLaterRequests();
    metadataWaiters.awaitTopics(
        call,
        () -> request.topics().stream().allMatch(this::isKnown),
        () -> reassign(call, request, response));
  }

  private boolean isKnown(ReassignableTopic named) {
    Topic topic = cluster.metadata().topic(named.name());
    return topic != null
        && named.partitions().stream().allMatch(p -> p.partitionIndex() < topic.partitions());
  }

  private void reassign(
      Call call,
      AlterPartitionReassignmentsRequestData request,
      AlterPartitionReassignmentsResponseData response) {
    var wanted = new ArrayList<Command.Reassignment>();
    var answers = new ArrayList<ReassignablePartitionResponse>();
    for (ReassignableTopic named : request.topics()) {
      var topicAnswer = new ReassignableTopicResponse().setName(named.name());
      response.responses().add(topicAnswer);
      Topic topic = cluster.metadata().topic(named.name());
      for (ReassignablePartition asked : named.partitions()) {
        var answer =
            new ReassignablePartitionResponse()
                .setPartitionIndex(asked.partitionIndex())
                .setErrorMessage(null);
        topicAnswer.partitions().add(answer);
        long partitionId = topic == null ? -1 : topic.partitionId(asked.partitionIndex());
        Refusal refusal =
            check(call, partitionId, asked.replicas(), request.allowReplicationFactorChange());
        fill(answer, refusal);
        if (refusal == null) {
          wanted.add(
              new Command.Reassignment(
                  partitionId, requireNonNullElse(asked.replicas(), List.of())));
          answers.add(answer);
        }
      }
    }
    if (wanted.isEmpty()) {
      call.reply(response);
      return;
    }
    cluster.submit(
        call.actor(),
        call.requester(),
        new Command.Reassign(wanted),
        result -> {
          for (int item = 0; item < answers.size(); item++) {
            fill(answers.get(item), TopicRefusals.onItem(result, item));
          }
          call.reply(response);
        });
  }

  /** {@code nodes} is null to cancel a move. */
  private @Nullable Refusal check(
      Call call, long partitionId, @Nullable List<Integer> nodes, boolean mayChangeReplication) {
    Placement placement = cluster.metadata().placement(partitionId);
    if (placement == null) {
      return TopicRefusals.onMissing(call, Errors.UNKNOWN_TOPIC_OR_PARTITION);
    } else if (nodes == null) {
      return null;
    } else if (nodes.isEmpty()) {
      return TopicRefusals.of(Verdict.INVALID_ASSIGNMENT);
    }
    return mayChangeReplication || nodes.size() == placement.slots().size()
        ? null
        : CHANGES_REPLICATION;
  }

  private static void fill(ReassignablePartitionResponse answer, @Nullable Refusal refusal) {
    if (refusal != null) {
      answer.setErrorCode(refusal.code()).setErrorMessage(refusal.message());
    }
  }
}
