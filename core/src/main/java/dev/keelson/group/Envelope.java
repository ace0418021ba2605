package dev.keelson.group;

import dev.keelson.cluster.Requester;
import dev.keelson.group.state.Caller;
import dev.keelson.group.state.GroupRecordKey;
import dev.keelson.group.state.TopicIds;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.Network;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiMessageType;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.jspecify.annotations.Nullable;

/**
 * A client's request on its way to a coordinator. The request, and the response that comes back
 * behind an error code, keep Kafka's encoding at the client's version.
 *
 * @param connection stands for the client's connection, or is {@link #OPERATOR}. If no connection
 *     is known, it is the node's id.
 * @param earliestNanos see {@link Requester#earliestNanos}. It travels as an age.
 * @param wasFresh whether it was under {@link #FRESH_NANOS} old when its node took it
 * @param nonce random, and the same each time this request is sent
 * @param metadataVersion the coordinator waits until it knows at least as much of the topics
 * @param seen see {@link LateRequests}
 * @param origin the node that sent it off, perhaps through a relay
 * @param after in a request for all groups or all of a group's offsets: asks for one of the {@link
 *     Pieces}, which follows this key's group, or its topic and partition
 */
record Envelope(
    Caller caller,
    int connection,
    long earliestNanos,
    boolean wasFresh,
    long nonce,
    long metadataVersion,
    long seen,
    int origin,
    @Nullable GroupRecordKey after,
    short version,
    ApiMessage request) {

  /** The coordinator in an {@link #address} that only asks who the coordinator is. */
  static final long PROBE = 0;

  /** Marks an operator's reset of offsets, which shares its connection with no other request. */
  static final int OPERATOR = -1;

  /**
   * A request younger than this cannot have been given up by its client, so it is never refused as
   * late. A client's retry is that young, and so gets through.
   */
  static final long FRESH_NANOS = Nanos.millis(200);

  /** No coordinator gives this error to a client. Here it begins an {@link #overtaken} answer. */
  private static final Errors OVERTAKEN = Errors.STALE_CONTROLLER_EPOCH;

  private static final int ADDRESS_BYTES = 2 * Long.BYTES;
  private static final int MAX_ANSWER_BYTES = Network.MAX_FRAME_BYTES / 4 * 3;

  /**
   * What a coordinator's node receives.
   *
   * @param envelope null in a probe
   */
  record Addressed(long partitionId, long coordinator, int sizeBytes, @Nullable Envelope envelope) {
    static Addressed decode(ByteBuffer in, long nowNanos) {
      long partitionId = in.getLong();
      long coordinator = in.getLong();
      return new Addressed(
          partitionId,
          coordinator,
          in.remaining(),
          coordinator == PROBE ? null : Envelope.decode(in, nowNanos));
    }
  }

  /**
   * What comes back.
   *
   * @param response null if the request was refused, with {@code error}
   * @param overtakenAt the count of the coordinator's {@link LateRequests} if those refused it, or
   *     0
   * @param isTurnedAway whether no coordinator took the request. Any other NOT_COORDINATOR may come
   *     from one that has carried it out, and then lost its leadership.
   */
  record Answer(
      Errors error, @Nullable ApiMessage response, long overtakenAt, boolean isTurnedAway) {
    static Answer refusal(Errors error) {
      return new Answer(error, null, 0, false);
    }

    /** What a client may be told if another attempt may have been carried out. */
    Answer inDoubt(Errors ifUnknown) {
      boolean saysTheSame =
          ifUnknown == Errors.NOT_COORDINATOR && error == Errors.COORDINATOR_NOT_AVAILABLE;
      return refusesChange() && !saysTheSame ? refusal(ifUnknown) : this;
    }

    /** Whether a change was refused, as a whole or in part. */
    private boolean refusesChange() {
      return switch (response) {
        case null -> true;
        case OffsetCommitResponseData commit ->
            commit.topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .anyMatch(partition -> partition.errorCode() != 0);
        case OffsetDeleteResponseData delete ->
            delete.topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .anyMatch(partition -> partition.errorCode() != 0);
        case LeaveGroupResponseData leave ->
            leave.errorCode() != 0
                || leave.members().stream().anyMatch(member -> member.errorCode() != 0);
        default -> false;
      };
    }

    static Answer decode(ByteBuffer in, short apiKey, short version) {
      Errors error = Errors.forCode(in.getShort());
      if (error == OVERTAKEN) {
        // A client that is still waiting looks up the coordinator, and asks again.
        return new Answer(Errors.NOT_COORDINATOR, null, in.getLong(), true);
      } else if (error != Errors.NONE) {
        return new Answer(error, null, 0, in.hasRemaining());
      }
      ApiMessage response = ApiMessageType.fromApiKey(apiKey).newResponse();
      response.read(new ByteBufferAccessor(in), version);
      return new Answer(error, response, 0, false);
    }
  }

  static ByteBuffer probe(long partitionId) {
    return address(ByteBuffer.allocate(ADDRESS_BYTES), partitionId, PROBE);
  }

  /** Fills in the front of an encoded envelope. */
  static ByteBuffer address(ByteBuffer message, long partitionId, long coordinator) {
    return message.duplicate().putLong(0, partitionId).putLong(Long.BYTES, coordinator);
  }

  /**
   * An envelope in which each attempt fills in what it has {@link #seen}, and its age.
   *
   * @param ifUnknown see {@link #errorIfUnknown}
   */
  record Encoded(ByteBuffer message, int seenAt, int ageAt, @Nullable Errors ifUnknown) {
    void stamp(long seen, long ageNanos) {
      message.putLong(seenAt, seen).putLong(ageAt, ageNanos);
    }
  }

  Encoded encode() {
    var fields = new Encoder().number(connection).bits(nonce).number(metadataVersion);
    fields.text(caller.clientId()).text(caller.host()).text(caller.user());
    fields.number(request.apiKey()).number(version);
    fields.ignorable(1, seen, null, fields::bits);
    int seenAt = ADDRESS_BYTES + 1 + fields.written().remaining() - Long.BYTES;
    fields.ignorable(2, origin, null, fields::number);
    fields.ignorable(3, topicIds(), List.<UUID>of(), ids -> fields.list(ids, fields::uuid));
    fields.ignorable(4, 0L, null, fields::bits);
    int ageAt = ADDRESS_BYTES + 1 + fields.written().remaining() - Long.BYTES;
    fields.ignorable(5, wasFresh, true, fields::flag);
    fields.tagged(
        6, after, null, key -> fields.text(key.group()).text(key.name()).number(key.partition()));
    ByteBuffer header = fields.end().written();
    var sizes = new ObjectSerializationCache();
    var out =
        ByteBuffer.allocate(ADDRESS_BYTES + 1 + header.remaining() + request.size(sizes, version));
    out.position(ADDRESS_BYTES).put((byte) 0).put(header);
    request.write(new ByteBufferAccessor(out), sizes, version);
    return new Encoded(out.flip(), seenAt, ageAt, errorIfUnknown());
  }

  /**
   * What the client is told of a change that may or may not have been made. A commit can simply be
   * repeated. A client that repeated a deletion would hear that there is nothing to delete, so it
   * gets an error that it reports. Null if an answer only says how things stand now.
   */
  private @Nullable Errors errorIfUnknown() {
    return switch (ApiKeys.forId(request.apiKey())) {
      case OFFSET_COMMIT -> Errors.NOT_COORDINATOR;
      case DELETE_GROUPS, OFFSET_DELETE, LEAVE_GROUP -> Errors.REQUEST_TIMED_OUT;
      default -> null;
    };
  }

  /** Reads what follows the address. The result shares no bytes with {@code message}. */
  static Envelope decode(ByteBuffer message, long nowNanos) {
    message.get(); // A flag that is no longer used.
    var in = new Decoder(message);
    int connection = in.integer();
    long nonce = in.bits();
    long metadataVersion = in.number();
    var caller = new Caller(in.text(), in.text(), in.text());
    ApiMessage request = ApiMessageType.fromApiKey((short) in.integer()).newRequest();
    short version = (short) in.integer();
    long seen = in.required(1, in::bits);
    int origin = in.required(2, in::integer);
    List<UUID> topicIds = in.tagged(3, () -> in.list(in::uuid), List.of());
    long earliestNanos = nowNanos - in.tagged(4, in::bits, 0L);
    boolean wasFresh = in.tagged(5, in::flag, true);
    GroupRecordKey after =
        in.tagged(6, () -> GroupRecordKey.offset(in.text(), in.text(), in.integer()));
    in.end();
    if (version < request.lowestSupportedVersion() || version > request.highestSupportedVersion()) {
      throw new IllegalArgumentException("a request has the unknown version " + version);
    }
    request.read(new ByteBufferAccessor(in.rest()), version);
    if ((request instanceof DescribeGroupsRequestData describe && describe.groups().isEmpty())
        || (request instanceof ConsumerGroupDescribeRequestData asked && asked.groupIds().isEmpty())
        || (request instanceof DeleteGroupsRequestData delete && delete.groupsNames().isEmpty())) {
      throw new IllegalArgumentException("a request names no group");
    }
    if (request instanceof OffsetCommitRequestData commit
        && commit.topics().size() == topicIds.size()) {
      var ids = topicIds.iterator();
      commit.topics().forEach(topic -> topic.setTopicId(TopicIds.inKafka(ids.next())));
    }
    return new Envelope(
        caller,
        connection,
        earliestNanos,
        wasFresh,
        nonce,
        metadataVersion,
        seen,
        origin,
        after,
        version,
        request);
  }

  /** A commit travels in a version that has only names, but must not reach a topic's namesake. */
  private List<UUID> topicIds() {
    return request instanceof OffsetCommitRequestData commit
            && commit.topics().stream().noneMatch(topic -> topic.topicId().equals(Uuid.ZERO_UUID))
        ? commit.topics().stream().map(topic -> TopicIds.inMetadata(topic.topicId())).toList()
        : List.of();
  }

  /** Whether another node has passed it on without knowing how old it may be. */
  boolean isUndatedAt(int node) {
    return origin != node && connection == origin;
  }

  /** Whether this is a heartbeat that asks the coordinator to remember nothing. */
  boolean isPlainHeartbeat() {
    return request instanceof HeartbeatRequestData
        || (request instanceof ShareGroupHeartbeatRequestData share
            && share.memberEpoch() > 0
            && share.subscribedTopicNames() == null
            && share.rackId() == null)
        || (request instanceof ConsumerGroupHeartbeatRequestData beat
            && beat.memberEpoch() > 0
            && beat.rebalanceTimeoutMs() < 0
            && beat.subscribedTopicNames() == null
            && beat.subscribedTopicRegex() == null
            && beat.serverAssignor() == null
            && beat.topicPartitions() == null);
  }

  ByteBuffer answer(ApiMessage response) {
    var sizes = new ObjectSerializationCache();
    int sizeBytes = response.size(sizes, version);
    if (sizeBytes > MAX_ANSWER_BYTES) {
      throw new IllegalArgumentException("it would take " + sizeBytes + " bytes");
    }
    ByteBuffer out = ByteBuffer.allocate(Short.BYTES + sizeBytes);
    response.write(new ByteBufferAccessor(out.putShort(Errors.NONE.code())), sizes, version);
    return out.flip();
  }

  static ByteBuffer refusal(Errors error) {
    return ByteBuffer.allocate(Short.BYTES).putShort(0, error.code());
  }

  /** The answer of a node that lacks the coordinator. */
  static ByteBuffer turnedAway() {
    return ByteBuffer.allocate(Short.BYTES + 1).putShort(0, Errors.NOT_COORDINATOR.code());
  }

  /** The answer to a request that {@link LateRequests} did not admit. */
  static ByteBuffer overtaken(long count) {
    return ByteBuffer.allocate(Short.BYTES + Long.BYTES)
        .putShort(OVERTAKEN.code())
        .putLong(count)
        .flip();
  }
}
