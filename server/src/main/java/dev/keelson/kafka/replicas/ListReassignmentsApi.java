package dev.keelson.kafka.replicas;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.SlowResponses;
import dev.keelson.partition.Assignment.ReplicaSlot;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData.OngoingPartitionReassignment;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData.OngoingTopicReassignment;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** Lists the moves that are under way, whether an operator or the controller began them. */
public record ListReassignmentsApi(Cluster cluster, SlowResponses answers)
    implements Api<ListPartitionReassignmentsRequestData> {
  @Override
  public Signature<ListPartitionReassignmentsRequestData> signature() {
    return new Signature<>(
        ApiKeys.LIST_PARTITION_REASSIGNMENTS, 0, 0, ListPartitionReassignmentsRequestData::new);
  }

  @Override
  public void handle(Call call, ListPartitionReassignmentsRequestData request) {
    var response = new ListPartitionReassignmentsResponseData().setErrorMessage(null);
    if (call.mayOnCluster(AclOperation.DESCRIBE)) {
      answers.answer(call, cluster.metadata().partitionCount(), () -> plan(request, response));
    } else {
      Errors error = Errors.CLUSTER_AUTHORIZATION_FAILED;
      call.reply(response.setErrorCode(error.code()).setErrorMessage(error.message()));
    }
  }

  private SlowResponses.Work plan(
      ListPartitionReassignmentsRequestData request,
      ListPartitionReassignmentsResponseData response) {
    Stream<IntSupplier> steps =
        request.topics() == null
            ? List.copyOf(cluster.metadata().topics()).stream()
                .map(
                    topic ->
                        () ->
                            list(
                                topic.name(),
                                IntStream.range(0, topic.partitions()).boxed().toList(),
                                response))
            : request.topics().stream()
                .map(asked -> () -> list(asked.name(), asked.partitionIndexes(), response));
    return new SlowResponses.Work(response, steps.iterator());
  }

  /** Returns how much work that was. */
  private int list(
      String name, List<Integer> indexes, ListPartitionReassignmentsResponseData response) {
    Topic topic = cluster.metadata().topic(name);
    var moves = new OngoingTopicReassignment().setName(name);
    for (int index : new LinkedHashSet<>(indexes)) {
      Placement placement =
          topic == null ? null : cluster.metadata().placement(topic.partitionId(index));
      if (placement != null && placement.isMoving()) {
        moves
            .partitions()
            .add(
                new OngoingPartitionReassignment()
                    .setPartitionIndex(index)
                    .setReplicas(nodesOf(placement.allSlots()))
                    .setAddingReplicas(placement.joining())
                    .setRemovingReplicas(nodesOf(placement.leaving())));
      }
    }
    if (!moves.partitions().isEmpty()) {
      response.topics().add(moves);
    }
    return Math.max(1, indexes.size());
  }

  private static List<Integer> nodesOf(List<ReplicaSlot> slots) {
    return slots.stream().map(ReplicaSlot::node).toList();
  }
}
