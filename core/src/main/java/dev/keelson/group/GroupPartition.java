package dev.keelson.group;

import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.coordinator.CoordinatorRuntime;
import dev.keelson.coordinator.HostedCoordinator;
import dev.keelson.group.state.Compaction;
import dev.keelson.group.state.GroupRecordTable;
import dev.keelson.group.state.GroupRoom;
import dev.keelson.group.state.GroupStateLog;
import dev.keelson.group.state.GroupSurvey;
import dev.keelson.group.state.MergedOffsets;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Transaction;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One leadership of one partition of groups. It decides when each request may start, and passes it
 * to the {@link GroupCoordinator}. Requests start in order, once the state is loaded. Their bytes,
 * and not their number, limit how many are taken.
 */
final class GroupPartition implements HostedCoordinator {
  private static final Logger LOG = LoggerFactory.getLogger(GroupPartition.class);

  private static final int REQUEST_OVERHEAD_BYTES = 256;
  private static final long WARNING_GAP_NANOS = Nanos.seconds(60);

  /** A random number that tells this coordinator from all earlier and later ones, on any node. */
  final long id;

  private final CoordinatorRuntime runtime;
  private final long nodeBytes;
  private final GroupStateLog state;
  private final GroupCoordinator coordinator;
  private final Compaction compaction;
  private final Deque<OpenRequest> unstarted = new ArrayDeque<>();
  private final GroupRequestBudget budget;
  private final LateRequests lateRequests;
  private final MergedOffsets mergedOffsets;
  private final BooleanSupplier hasMemory;
  private GroupRoom fullRoom;
  private long roomVersion = -1;
  private long nextWarningNanos = Long.MIN_VALUE;

  GroupPartition(
      CoordinatorRuntime runtime,
      long nodeBytes,
      BooleanSupplier hasMemory,
      GroupRequestBudget budget,
      ConsumerSettings consumers,
      BooleanSupplier knowsTopics) {
    this.runtime = runtime;
    this.nodeBytes = nodeBytes;
    this.hasMemory = hasMemory;
    this.budget = budget;
    id = runtime.loop.random().nextLong(Envelope.PROBE + 1, Long.MAX_VALUE);
    lateRequests = new LateRequests(runtime.leadership.endOffset() > 0);
    fullRoom = GroupRoom.basic(nodeBytes);
    state = new GroupStateLog(runtime.loop, runtime.clock, runtime.log, fullRoom.partitionBytes());
    mergedOffsets = new MergedOffsets(runtime, state, this::removeMembers, this::startRequests);
    coordinator = new GroupCoordinator(runtime, state, mergedOffsets, consumers, knowsTopics);
    compaction = new Compaction(state, runtime.leadership);
    updateRoom();
  }

  private void removeMembers(String group) {
    coordinator.removeMembers(group);
  }

  @Override
  public void replay(ByteBuffer batch) {
    state.replay(batch);
  }

  @Override
  public boolean mayLoadMore() {
    return hasMemory.getAsBoolean();
  }

  @Override
  public void onLoaded() {
    startRequests();
    coordinator.startExpiry();
  }

  @Override
  public void onOver() {
    unstarted.clear();
    coordinator.close();
  }

  @Override
  public long usedBytes() {
    return state.table().weightBytes();
  }

  @Override
  public double fullness() {
    return state.table().fullness();
  }

  /** Any loop may ask. */
  boolean isLoaded() {
    return runtime.isLoaded();
  }

  /** Any loop may ask. */
  GroupSurvey.Source asSource() {
    return new GroupSurvey.Source(runtime.loop, state.table());
  }

  void forEachOpenTransaction(BiConsumer<String, Transaction> visitor) {
    if (isLoaded()) {
      state.table().forEachOpenTransaction(visitor);
    }
  }

  private void updateRoom() {
    Metadata metadata = runtime.cluster.metadata();
    if (roomVersion != metadata.contentVersion()) {
      roomVersion = metadata.contentVersion();
      fullRoom = GroupRoom.of(runtime.leadership.partitionId(), metadata, nodeBytes);
    }
    state.table().resize(fullRoom.narrowedTo(runtime.room.limitBytes(fullRoom.fullBytes())));
  }

  void take(int from, Envelope envelope, int sizeBytes, Consumer<ByteBuffer> reply) {
    boolean busy = !budget.hasRoomFor(0) || state.isBacklogged();
    if (busy && !(isLoaded() && unstarted.isEmpty() && envelope.isPlainHeartbeat())) {
      reply.accept(Envelope.refusal(Errors.COORDINATOR_LOAD_IN_PROGRESS));
      return;
    }
    if (!lateRequests.admit(envelope, from)) {
      reply.accept(Envelope.overtaken(lateRequests.count()));
      return;
    }
    unstarted.add(new OpenRequest(REQUEST_OVERHEAD_BYTES + sizeBytes, envelope, reply));
    startRequests();
  }

  /** Starts those that can start now. A request may be waiting for a change of the metadata. */
  void startRequests() {
    long version = runtime.cluster.metadata().version();
    updateRoom();
    if (!isLoaded() || runtime.leadership.isOver() || !mergedOffsets.followMetadata()) {
      return;
    }
    while (!unstarted.isEmpty() && unstarted.element().envelope.metadataVersion() <= version) {
      OpenRequest request = unstarted.remove();
      if (request.mayHaveLongAnswer() && !budget.hasRoomFor(-request.weightBytes)) {
        // Requests with long answers are small themselves, so any number of them may have been
        // admitted while none could start. Their answers must fit the budget too.
        request.send.accept(Envelope.refusal(Errors.COORDINATOR_LOAD_IN_PROGRESS));
      } else {
        handle(request);
      }
    }
    compaction.startIfDue();
  }

  private void handle(OpenRequest request) {
    GroupRecordTable table = state.table();
    String user = request.envelope.caller().user();
    long refusalsBefore = table.refusals();
    coordinator.handle(request.envelope, request);
    if (table.refusals() > refusalsBefore && runtime.loop.nanos() >= nextWarningNanos) {
      nextWarningNanos = runtime.loop.nanos() + WARNING_GAP_NANOS;
      LOG.warn(
          "A consumer group has no room for a {} request from {}. Its partition's room is {}% in use. Run 'keelson group delete' for groups that are no longer used, add nodes, or raise --memory.",
          request.api().name,
          user.isEmpty() ? request.envelope.caller().host() : user,
          Math.round(100 * table.fullness()));
    }
  }

  private final class OpenRequest implements GroupReply<ApiMessage> {
    private final Envelope envelope;
    private final Consumer<ByteBuffer> send;
    private int weightBytes;
    private boolean isAnswered;

    OpenRequest(int requestBytes, Envelope envelope, Consumer<ByteBuffer> reply) {
      this.envelope = envelope;
      charge(requestBytes);
      send =
          runtime.accept(
              answer -> {
                isAnswered = true;
                charge(-weightBytes);
                reply.accept(answer);
              },
              Envelope.refusal(Errors.NOT_COORDINATOR));
    }

    private void charge(int bytes) {
      weightBytes += bytes;
      budget.charge(bytes);
    }

    ApiKeys api() {
      return ApiKeys.forId(envelope.request().apiKey());
    }

    boolean mayHaveLongAnswer() {
      return switch (api()) {
        case DESCRIBE_GROUPS, LIST_GROUPS, OFFSET_FETCH, SYNC_GROUP, JOIN_GROUP -> true;
        case CONSUMER_GROUP_HEARTBEAT, CONSUMER_GROUP_DESCRIBE -> true;
        case SHARE_GROUP_HEARTBEAT, SHARE_GROUP_DESCRIBE, DESCRIBE_SHARE_GROUP_OFFSETS -> true;
        default -> false;
      };
    }

    @Override
    public void answer(ApiMessage response) {
      boolean assigns =
          response instanceof ConsumerGroupHeartbeatResponseData beat && beat.assignment() != null;
      ByteBuffer encoded;
      try {
        encoded = envelope.answer(response);
      } catch (RuntimeException e) {
        // Encoding changes nothing, and would fail in the same way on the next coordinator.
        LOG.warn("The answer to a {} request cannot be encoded: {}", api().name, e.toString());
        refuse(Errors.UNKNOWN_SERVER_ERROR);
        return;
      }
      release(encoded, envelope.isPlainHeartbeat() && !assigns);
    }

    @Override
    public void refuse(Errors error) {
      release(Envelope.refusal(error), api() == ApiKeys.HEARTBEAT);
    }

    private void release(ByteBuffer answer, boolean promisesNothing) {
      if (isAnswered) {
        return;
      }
      charge(answer.remaining());
      if (promisesNothing) {
        // A heartbeat that only keeps a session alive must not wait for a disk.
        send.accept(answer);
      } else {
        state.flush();
        runtime.whenConfirmed(() -> send.accept(answer));
      }
    }
  }
}
