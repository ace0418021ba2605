package dev.keelson.group;

import static dev.keelson.group.GroupCluster.GROUP;
import static dev.keelson.group.GroupCluster.TOPIC;
import static dev.keelson.loop.Nanos.millis;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;

/** Speaks the classic protocol, either eagerly or cooperatively (KIP-429). */
final class SimClassicMember extends SimMember {
  private final boolean cooperative;
  private boolean admitted;

  SimClassicMember(World world) {
    super(world, null);
    this.cooperative = world.random.nextBoolean();
    after(0, this::join);
  }

  private void join() {
    if (!cooperative) {
      release(owned);
    }
    var subscription = new Subscription(List.of(TOPIC), null, inTopic(List.copyOf(owned)));
    var protocol = new JoinGroupRequestProtocol().setName("by-turns");
    protocol.setMetadata(Utils.toArray(ConsumerProtocol.serializeSubscription(subscription)));
    var request = new JoinGroupRequestData().setGroupId(GROUP).setProtocolType("consumer");
    request.setMemberId(memberId).setSessionTimeoutMs(45_000).setRebalanceTimeoutMs(60_000);
    request.protocols().add(protocol);
    send(
        request,
        9,
        PATIENT_NANOS,
        error -> new JoinGroupResponseData().setErrorCode(error.code()),
        this::joined);
  }

  private void joined(JoinGroupResponseData response) {
    Errors error = Errors.forCode(response.errorCode());
    if (error == Errors.MEMBER_ID_REQUIRED || (error == Errors.UNKNOWN_MEMBER_ID && !admitted)) {
      memberId = response.memberId();
      join();
    } else if (error != Errors.NONE) {
      joinAgain(error);
    } else {
      admitted = true;
      memberId = response.memberId();
      epoch = response.generationId();
      var sync = new SyncGroupRequestData().setGroupId(GROUP).setMemberId(memberId);
      sync.setGenerationId(epoch).setAssignments(assign(response.members()));
      send(
          sync,
          5,
          PATIENT_NANOS,
          failure -> new SyncGroupResponseData().setErrorCode(failure.code()),
          this::synced);
    }
  }

  /** Deals the partitions in turn, but holds back any that another member still owns. */
  private List<SyncGroupRequestAssignment> assign(List<JoinGroupResponseMember> members) {
    Map<Integer, String> owners = new HashMap<>();
    for (JoinGroupResponseMember member : members) {
      ConsumerProtocol.deserializeSubscription(ByteBuffer.wrap(member.metadata()))
          .ownedPartitions()
          .forEach(partition -> owners.put(partition.partition(), member.memberId()));
    }
    List<SyncGroupRequestAssignment> shares = new ArrayList<>();
    for (JoinGroupResponseMember member : members) {
      List<Integer> share = new ArrayList<>();
      for (int p = shares.size(); p < MemberChurnTest.PARTITIONS; p += members.size()) {
        if (owners.getOrDefault(p, member.memberId()).equals(member.memberId())) {
          share.add(p);
        }
      }
      ByteBuffer bytes = ConsumerProtocol.serializeAssignment(new Assignment(inTopic(share)));
      var given = new SyncGroupRequestAssignment().setMemberId(member.memberId());
      shares.add(given.setAssignment(Utils.toArray(bytes)));
    }
    return shares;
  }

  private void synced(SyncGroupResponseData response) {
    Errors error = Errors.forCode(response.errorCode());
    if (error != Errors.NONE) {
      joinAgain(error);
      return;
    }
    List<Integer> given =
        ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(response.assignment()))
            .partitions()
            .stream()
            .map(TopicPartition::partition)
            .toList();
    List<Integer> unwanted = minus(owned, given);
    take(given);
    after(
        world.random.nextLong(millis(700)),
        () -> {
          release(unwanted);
          if (unwanted.isEmpty()) {
            heartbeat();
          } else {
            join();
          }
        });
  }

  private void heartbeat() {
    if (stopping) {
      var leave = new LeaveGroupRequestData().setGroupId(GROUP).setMemberId(memberId);
      send(leave, 1, PATIENT_NANOS, _ -> new LeaveGroupResponseData(), _ -> {});
      kill();
      return;
    }
    var request = new HeartbeatRequestData().setGroupId(GROUP).setMemberId(memberId);
    send(
        request.setGenerationId(epoch),
        4,
        millis(2000),
        error -> new HeartbeatResponseData().setErrorCode(error.code()),
        response -> {
          Errors error = Errors.forCode(response.errorCode());
          if (error == Errors.NONE || error == Errors.NOT_COORDINATOR) {
            after(millis(300), this::heartbeat);
          } else {
            joinAgain(error);
          }
        });
  }

  private void joinAgain(Errors error) {
    if (error != Errors.REBALANCE_IN_PROGRESS) {
      assertRetriable(error);
    }
    after(millis(50), this::join);
  }

  private static List<TopicPartition> inTopic(List<Integer> partitions) {
    return partitions.stream().map(partition -> new TopicPartition(TOPIC, partition)).toList();
  }
}
