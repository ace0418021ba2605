package dev.keelson.kafka.replicas;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.SlowResponses;
import dev.keelson.partition.Assignment.ReplicaSlot;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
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
            ? cluster.metadata().topics().stream()
                .flatMap(topic -> list(topic.name(), topic.partitions(), index -> index, response))
            : request.topics().stream()
                .flatMap(
                    asked -> {
                      List<Integer> indexes = asked.partitionIndexes().stream().distinct().toList();
                      return list(asked.name(), indexes.size(), indexes::get, response);
                    });
    return new SlowResponses.Work(response, steps.iterator());
  }

  private Stream<IntSupplier> list(
      String name,
      int count,
      IntUnaryOperator indexAt,
      ListPartitionReassignmentsResponseData response) {
    Topic topic = cluster.metadata().topic(name);
    var moves = new OngoingTopicReassignment().setName(name);
    IntConsumer add =
        place -> {
          int index = indexAt.applyAsInt(place);
          Placement placement =
              topic == null ? null : cluster.metadata().placement(topic.partitionId(index));
          if (placement != null && placement.isMoving()) {
            moves
                .partitions()
                .add(
                    new OngoingPartitionReassignment()
                        .setPartitionIndex(index)
                        .setReplicas(nodesOf(placement.slotsAndLeaving()))
                        .setAddingReplicas(placement.joining())
                        .setRemovingReplicas(nodesOf(placement.leaving())));
          }
        };
    return SlowResponses.steps(
        count,
        add,
        () -> {
          if (!moves.partitions().isEmpty()) {
            response.topics().add(moves);
          }
        });
  }

  private static List<Integer> nodesOf(List<ReplicaSlot> slots) {
    return slots.stream().map(ReplicaSlot::node).toList();
  }
}
