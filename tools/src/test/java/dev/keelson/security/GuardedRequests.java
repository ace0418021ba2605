package dev.keelson.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.common.internals.Topic.CLUSTER_METADATA_TOPIC_PARTITION;

import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterReplicaLogDirsRequestData;
import org.apache.kafka.common.message.AlterReplicaLogDirsRequestData.AlterReplicaLogDir;
import org.apache.kafka.common.message.AlterReplicaLogDirsRequestData.AlterReplicaLogDirTopic;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeAclsRequestData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsRequestData.DescribeShareGroupOffsetsRequestGroup;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListConfigResourcesRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ShareAcknowledgeRequestData;
import org.apache.kafka.common.message.ShareFetchRequestData;
import org.apache.kafka.common.message.ShareGroupDescribeRequestData;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.message.UpdateFeaturesRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarker;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarkerTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.DescribeQuorumRequest;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** For each call that needs a permission, a request about one topic, group or user. */
final class GuardedRequests {
  private static final byte TOPIC = ConfigResource.Type.TOPIC.id();

  private GuardedRequests() {}

  /** Fails for an API that nobody has added here, so that none can go unguarded unnoticed. */
  static ApiMessage about(String name, Uuid topicId, ApiKeys api, int version) {
    ApiMessage request = aboutTopic(name, topicId, api, version);
    request = request != null ? request : aboutGroup(name, topicId, api, version);
    request = request != null ? request : aboutQueue(name, api);
    request = request != null ? request : aboutTransaction(name, api);
    return request != null ? request : aboutAccess(name, api);
  }

  private static @Nullable ApiMessage aboutQueue(String name, ApiKeys api) {
    return switch (api) {
      case SHARE_GROUP_HEARTBEAT -> new ShareGroupHeartbeatRequestData().setGroupId(name);
      case SHARE_GROUP_DESCRIBE -> new ShareGroupDescribeRequestData().setGroupIds(List.of(name));
      case SHARE_FETCH -> new ShareFetchRequestData().setGroupId(name).setMemberId("m");
      case SHARE_ACKNOWLEDGE ->
          new ShareAcknowledgeRequestData()
              .setGroupId(name)
              .setMemberId("m")
              .setShareSessionEpoch(1);
      case DESCRIBE_SHARE_GROUP_OFFSETS ->
          new DescribeShareGroupOffsetsRequestData()
              .setGroups(List.of(new DescribeShareGroupOffsetsRequestGroup().setGroupId(name)));
      case ALTER_SHARE_GROUP_OFFSETS -> new AlterShareGroupOffsetsRequestData().setGroupId(name);
      case DELETE_SHARE_GROUP_OFFSETS -> new DeleteShareGroupOffsetsRequestData().setGroupId(name);
      default -> null;
    };
  }

  private static @Nullable ApiMessage aboutTransaction(String name, ApiKeys api) {
    return switch (api) {
      case ADD_PARTITIONS_TO_TXN -> {
        var request = new AddPartitionsToTxnRequestData().setV3AndBelowTransactionalId(name);
        request
            .v3AndBelowTopics()
            .add(new AddPartitionsToTxnTopic().setName(name).setPartitions(List.of(0)));
        yield request;
      }
      case ADD_OFFSETS_TO_TXN ->
          new AddOffsetsToTxnRequestData().setTransactionalId(name).setGroupId(name);
      case TXN_OFFSET_COMMIT -> {
        var topic = new TxnOffsetCommitRequestTopic().setName(name);
        topic.partitions().add(new TxnOffsetCommitRequestPartition());
        yield new TxnOffsetCommitRequestData()
            .setTransactionalId(name)
            .setGroupId(name)
            .setTopics(List.of(topic));
      }
      case END_TXN -> new EndTxnRequestData().setTransactionalId(name);
      case DESCRIBE_TRANSACTIONS ->
          new DescribeTransactionsRequestData().setTransactionalIds(List.of(name));
      case WRITE_TXN_MARKERS -> {
        var topic = new WritableTxnMarkerTopic().setName(name).setPartitionIndexes(List.of(0));
        yield new WriteTxnMarkersRequestData()
            .setMarkers(List.of(new WritableTxnMarker().setTopics(List.of(topic))));
      }
      default -> null;
    };
  }

  static ProduceRequestData produce(String topic, Uuid topicId, long producerId) {
    var message = new SimpleRecord("parcel".getBytes(UTF_8));
    var batch =
        MemoryRecords.withIdempotentRecords(Compression.NONE, producerId, (short) 0, 0, message);
    var data = new ProduceRequestData.TopicProduceData().setName(topic).setTopicId(topicId);
    data.partitionData().add(new ProduceRequestData.PartitionProduceData().setRecords(batch));
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
    request.topicData().add(data);
    return request;
  }

  static CreateAclsRequestData createAcls(String name) {
    var rule =
        new CreateAclsRequestData.AclCreation()
            .setPrincipal("User:" + name)
            .setHost("*")
            .setResourceType(ResourceType.TOPIC.code())
            .setResourceName(name)
            .setOperation(AclOperation.READ.code())
            .setPermissionType(AclPermissionType.ALLOW.code());
    return new CreateAclsRequestData().setCreations(List.of(rule));
  }

  private static @Nullable ApiMessage aboutTopic(String name, Uuid id, ApiKeys api, int version) {
    return switch (api) {
      case PRODUCE -> produce(name, id, 7);
      case FETCH -> {
        var topic = new FetchRequestData.FetchTopic().setTopic(name).setTopicId(id);
        topic.partitions().add(new FetchRequestData.FetchPartition().setPartitionMaxBytes(1_000));
        yield new FetchRequestData().setTopics(List.of(topic));
      }
      case LIST_OFFSETS -> {
        var topic = new ListOffsetsRequestData.ListOffsetsTopic().setName(name);
        topic.partitions().add(new ListOffsetsRequestData.ListOffsetsPartition());
        yield new ListOffsetsRequestData().setReplicaId(-1).setTopics(List.of(topic));
      }
      case OFFSET_FOR_LEADER_EPOCH -> {
        var topic = new OffsetForLeaderEpochRequestData.OffsetForLeaderTopic().setTopic(name);
        topic.partitions().add(new OffsetForLeaderEpochRequestData.OffsetForLeaderPartition());
        var request = new OffsetForLeaderEpochRequestData();
        request.topics().add(topic);
        yield request;
      }
      case METADATA ->
          new MetadataRequestData()
              .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName(name)));
      case CREATE_TOPICS -> {
        var request = new CreateTopicsRequestData();
        request.topics().add(new CreateTopicsRequestData.CreatableTopic().setName(name));
        yield request;
      }
      case DELETE_TOPICS ->
          version < 6
              ? new DeleteTopicsRequestData().setTopicNames(List.of(name))
              : new DeleteTopicsRequestData()
                  .setTopics(
                      List.of(new DeleteTopicsRequestData.DeleteTopicState().setTopicId(id)));
      case CREATE_PARTITIONS -> {
        var topic = new CreatePartitionsRequestData.CreatePartitionsTopic().setAssignments(null);
        var request = new CreatePartitionsRequestData();
        request.topics().add(topic.setName(name).setCount(2));
        yield request;
      }
      case DELETE_RECORDS -> {
        var topic = new DeleteRecordsRequestData.DeleteRecordsTopic().setName(name);
        topic.partitions().add(new DeleteRecordsRequestData.DeleteRecordsPartition().setOffset(1));
        yield new DeleteRecordsRequestData().setTopics(List.of(topic));
      }
      case DESCRIBE_CONFIGS -> {
        var topic = new DescribeConfigsRequestData.DescribeConfigsResource().setResourceType(TOPIC);
        yield new DescribeConfigsRequestData().setResources(List.of(topic.setResourceName(name)));
      }
      case ALTER_CONFIGS -> {
        var topic = new AlterConfigsRequestData.AlterConfigsResource();
        var request = new AlterConfigsRequestData();
        request.resources().add(topic.setResourceType(TOPIC).setResourceName(name));
        yield request;
      }
      case LIST_CONFIG_RESOURCES -> new ListConfigResourcesRequestData();
      case ALTER_PARTITION_REASSIGNMENTS -> new AlterPartitionReassignmentsRequestData();
      case DESCRIBE_QUORUM ->
          DescribeQuorumRequest.singletonRequest(CLUSTER_METADATA_TOPIC_PARTITION);
      case LIST_PARTITION_REASSIGNMENTS -> new ListPartitionReassignmentsRequestData();
      case ALTER_REPLICA_LOG_DIRS -> {
        var topic = new AlterReplicaLogDirTopic().setName(name).setPartitions(List.of(0));
        var directory = new AlterReplicaLogDir().setPath("/data");
        directory.topics().add(topic);
        var request = new AlterReplicaLogDirsRequestData();
        request.dirs().add(directory);
        yield request;
      }
      case DESCRIBE_LOG_DIRS -> new DescribeLogDirsRequestData().setTopics(null);
      case DESCRIBE_PRODUCERS -> {
        var topic = new DescribeProducersRequestData.TopicRequest().setName(name);
        var request = new DescribeProducersRequestData();
        request.topics().add(topic.setPartitionIndexes(List.of(0)));
        yield request;
      }
      case ELECT_LEADERS -> {
        var topic = new ElectLeadersRequestData.TopicPartitions().setTopic(name);
        var request = new ElectLeadersRequestData();
        request.topicPartitions().add(topic.setPartitions(List.of(0)));
        yield request;
      }
      case INCREMENTAL_ALTER_CONFIGS -> {
        var topic = new IncrementalAlterConfigsRequestData.AlterConfigsResource();
        var request = new IncrementalAlterConfigsRequestData();
        request.resources().add(topic.setResourceType(TOPIC).setResourceName(name));
        yield request;
      }
      default -> null;
    };
  }

  private static @Nullable ApiMessage aboutGroup(
      String name, Uuid topicId, ApiKeys api, int version) {
    return switch (api) {
      case FIND_COORDINATOR ->
          version < 4
              ? new FindCoordinatorRequestData().setKey(name)
              : new FindCoordinatorRequestData().setCoordinatorKeys(List.of(name));
      case JOIN_GROUP -> new JoinGroupRequestData().setGroupId(name);
      case SYNC_GROUP -> new SyncGroupRequestData().setGroupId(name);
      case HEARTBEAT -> new HeartbeatRequestData().setGroupId(name);
      case LEAVE_GROUP -> new LeaveGroupRequestData().setGroupId(name);
      case DESCRIBE_GROUPS -> new DescribeGroupsRequestData().setGroups(List.of(name));
      case DELETE_GROUPS -> new DeleteGroupsRequestData().setGroupsNames(List.of(name));
      case OFFSET_COMMIT -> {
        var topic =
            new OffsetCommitRequestData.OffsetCommitRequestTopic()
                .setName(name)
                .setTopicId(topicId);
        topic.partitions().add(new OffsetCommitRequestData.OffsetCommitRequestPartition());
        yield new OffsetCommitRequestData().setGroupId(name).setTopics(List.of(topic));
      }
      case CONSUMER_GROUP_HEARTBEAT -> new ConsumerGroupHeartbeatRequestData().setGroupId(name);
      case CONSUMER_GROUP_DESCRIBE ->
          new ConsumerGroupDescribeRequestData().setGroupIds(List.of(name));
      case OFFSET_FETCH -> {
        if (version >= 8) {
          var group = new OffsetFetchRequestData.OffsetFetchRequestGroup().setGroupId(name);
          yield new OffsetFetchRequestData().setGroups(List.of(group.setTopics(null)));
        }
        var topic = new OffsetFetchRequestData.OffsetFetchRequestTopic().setName(name);
        topic.partitionIndexes().add(0);
        yield new OffsetFetchRequestData().setGroupId(name).setTopics(List.of(topic));
      }
      case OFFSET_DELETE -> new OffsetDeleteRequestData().setGroupId(name);
      default -> null;
    };
  }

  private static ApiMessage aboutAccess(String name, ApiKeys api) {
    return switch (api) {
      case UPDATE_FEATURES -> new UpdateFeaturesRequestData();
      case DESCRIBE_CLIENT_QUOTAS -> new DescribeClientQuotasRequestData();
      case ALTER_CLIENT_QUOTAS ->
          new AlterClientQuotasRequestData()
              .setEntries(List.of(new AlterClientQuotasRequestData.EntryData()));
      case CREATE_ACLS -> createAcls(name);
      case DESCRIBE_ACLS -> new DescribeAclsRequestData();
      case DELETE_ACLS -> {
        var filter = new DeleteAclsRequestData.DeleteAclsFilter().setResourceNameFilter(name);
        yield new DeleteAclsRequestData()
            .setFilters(List.of(filter.setPatternTypeFilter(PatternType.ANY.code())));
      }
      case DESCRIBE_USER_SCRAM_CREDENTIALS -> new DescribeUserScramCredentialsRequestData();
      case ALTER_USER_SCRAM_CREDENTIALS -> {
        var user = new AlterUserScramCredentialsRequestData.ScramCredentialDeletion().setName(name);
        yield new AlterUserScramCredentialsRequestData().setDeletions(List.of(user));
      }
      default -> throw new AssertionError(api + " is served, but no test shows that it is guarded");
    };
  }
}
