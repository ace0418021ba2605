package dev.keelson.kafka.fetch;

import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.kafka.budget.ResponseBudget;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.ReadResult;
import dev.keelson.record.RecordBatches;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * One consumer's place in one partition, and what has been read for it and not yet sent. It watches
 * the partition from one fetch to the next, so an idle partition costs a fetch nothing.
 *
 * <p>Consumers take the high watermark for the end of the partition. So a fetch is given one only
 * if a ReadIndex round that began after the fetch arrived has confirmed the leader.
 */
final class FetchCursor {
  /** A partition as the client names it: by the topic's name, or by its ID. */
  record Key(String topic, long idHigh, long idLow, int partition) {
    boolean is(String topic, long idHigh, long idLow, int partition) {
      return this.partition == partition
          && this.idHigh == idHigh
          && this.idLow == idLow
          && this.topic.equals(topic);
    }

    boolean hasTopicOf(Key other) {
      return is(other.topic, other.idHigh, other.idLow, partition);
    }

    Uuid topicId() {
      return new Uuid(idHigh, idLow);
    }
  }

  private static final long SERVED = -1;
  private static final long UNCONFIRMED = -1;

  final Key key;

  /** Belongs to the session's {@link CursorTable}. */
  @Nullable FetchCursor nextInBucket;

  private final LongPoll poll;
  private final FetchContext context;
  private final Runnable watcher = this::partitionChanged;

  private long clientOffset = -1;
  private int clientEpoch = -1;
  private int maxBytes;

  private long partitionId = -1;
  private @Nullable LeaderHandle leadership;
  private boolean awaitsReadIndex;

  /** How long the last round took, if it confirmed the leader. */
  private long roundNanos;

  /** The {@link LongPoll#fetchNumber} at which the last round began that confirmed the leader. */
  private long confirmedIn = UNCONFIRMED;

  private String topicName;
  private long unservedSinceNanos = SERVED;
  private boolean closed;

  /** Of the metadata, since the partition was found missing. Each error needs a new one. */
  private @Nullable BooleanSupplier confirmation;

  /** Whether the poll has been told that the partition has changed, and has yet to look. */
  private volatile boolean changed;

  /**
   * The batches that are read and not yet sent are <i>staged</i>. They run from this offset to
   * {@link #nextOffset}. It is {@link #clientOffset}, except between a response and the next fetch,
   * when it is where the client is expected to move.
   */
  private long stagedOffset = -1;

  private long nextOffset = -1;
  private int stagedBytes;

  /** It is beyond {@link #stagedOffset} for a reader that is led across a recovery's jump. */
  private long startWhenStaged = -1;

  // The staged batches are those that are kept, and then a run of the node's BorrowedBatches.
  private @Nullable KeptBatches kept;
  private int firstBorrowed;
  private int borrowedBatches;

  /** Whether the staged batches go in the response that is being written. */
  private boolean sending;

  private boolean reading;

  /** Its place in the line for room for a large batch, if any. */
  private ResponseBudget.@Nullable Reservation reservation;

  private boolean cold;
  private Errors error = Errors.NONE;
  private @Nullable LeaderAndEpoch hint;
  private long startOffset = -1;
  private long endOffset = -1;

  // Whether the cursor is in each of LongPoll's two queues, so that it is never in one twice.
  private boolean awaitsVisit;
  private boolean awaitsReport;

  /** The number, within the session, of the last fetch that named this partition. */
  private long lastListedIn;

  FetchCursor(Key key, LongPoll poll, FetchContext context) {
    this.key = key;
    this.poll = poll;
    this.context = context;
    this.topicName = key.topic();
  }

  /** Notes that a fetch names this partition. False if the same fetch has named it already. */
  boolean markListedIn(long fetch) {
    boolean first = lastListedIn != fetch;
    lastListedIn = fetch;
    return first;
  }

  boolean isListedIn(long fetch) {
    return lastListedIn == fetch;
  }

  /** False if the cursor is already queued for a visit. */
  boolean markForVisit() {
    boolean first = !awaitsVisit;
    awaitsVisit = true;
    return first;
  }

  void unmarkForVisit() {
    awaitsVisit = false;
  }

  /** False if the cursor is already queued for the next response. */
  boolean markForReport() {
    boolean first = !awaitsReport;
    awaitsReport = true;
    return first;
  }

  void unmarkForReport() {
    awaitsReport = false;
  }

  void moveTo(long offset, int leaderEpoch, int partitionMaxBytes) {
    maxBytes = partitionMaxBytes;
    clientOffset = offset;
    followClient();
    if (leaderEpoch != clientEpoch || leadership == null) {
      clientEpoch = leaderEpoch;
      poll.revisit(this);
    }
  }

  /** A client that has not moved past the batches that it was sent gets them again. */
  void followClient() {
    if (stagedOffset != clientOffset) {
      unstage();
    }
  }

  /**
   * Stops reading a partition that has been deleted. This node goes on leading such a partition
   * until it has saved the deletion, and by then a new topic may have the same name.
   */
  void leaveIfDeleted() {
    if (partitionId >= 0 && context.routing().metadata().isDeleted(partitionId)) {
      partitionId = -1;
      unstage();
      unwatch();
    }
  }

  /** Lets go of what has been deleted or forbidden since it was read. A visit gives the error. */
  void unstageIfWithdrawn(Call call) {
    long start = leadership == null ? -1 : leadership.startOffset();
    if (stagedBytes > 0 && (start > Math.max(stagedOffset, startWhenStaged) || !mayRead(call))) {
      unstage();
    }
  }

  int stagedBytes() {
    return stagedBytes;
  }

  /** Whether the partition has more than has been read. */
  boolean isBehind() {
    return nextOffset < endOffset;
  }

  long startOffset() {
    return startOffset;
  }

  /** -1 unless the leader is confirmed for the fetch in progress. */
  long endOffset() {
    return leadership != null && confirmedIn == poll.fetchNumber()
        ? Math.max(endOffset, leadership.endOffset())
        : -1;
  }

  Errors error() {
    return error;
  }

  /** Whether the last read had to wait, for the disk or for memory. */
  boolean isCold() {
    return cold;
  }

  boolean isClosed() {
    return closed;
  }

  @Nullable LeaderAndEpoch hint() {
    return hint;
  }

  /** Reads what is new, up to about {@code roomBytes}, or finds out why it cannot. */
  void visit(Call call, int roomBytes) {
    if (closed || reading) {
      return;
    }
    LeaderHandle serving = findLeadership(call);
    if (confirmedIn == UNCONFIRMED) {
      confirm();
    }
    if (serving == null || confirmedIn == UNCONFIRMED) {
      return;
    }
    if (serving.endOffset() != endOffset || serving.startOffset() != startOffset) {
      endOffset = serving.endOffset();
      startOffset = serving.startOffset();
      poll.report(this);
    }
    if (stagedBytes == 0) {
      startWhenStaged = startOffset;
    }
    if (nextOffset == endOffset) {
      unservedSinceNanos = SERVED;
      cold = false;
    } else if (stagedBytes > 0 && stagedBytes >= maxBytes) {
      poll.revisit(this);
    } else {
      int bytes = Math.clamp(maxBytes - (long) stagedBytes, 1, roomBytes);
      if (!borrow(serving, bytes)) {
        read(serving, bytes);
      }
    }
  }

  /** Begins a round for the fetch in progress, unless it has had one or another is under way. */
  void confirm() {
    LeaderHandle serving = leadership;
    long fetch = poll.fetchNumber();
    if (serving != null && !serving.isOver() && confirmedIn != fetch && !awaitsReadIndex) {
      poll.readIndexBegan(roundNanos);
      long beganNanos = context.loop().nanos();
      serving.readIndex(leads -> onReadIndex(serving, fetch, beganNanos, leads));
      awaitsReadIndex = confirmedIn != fetch;
    }
  }

  private void onReadIndex(LeaderHandle serving, long fetch, long beganNanos, boolean leads) {
    if (serving.equals(leadership)) {
      if (awaitsReadIndex && (confirmedIn == UNCONFIRMED || !leads)) {
        poll.revisit(this);
      }
      awaitsReadIndex = false;
      confirmedIn = leads ? fetch : UNCONFIRMED;
      roundNanos = leads ? context.loop().nanos() - beganNanos : 0;
    }
    poll.readIndexEnded(fetch);
  }

  private @Nullable LeaderHandle findLeadership(Call call) {
    Routing.Route route =
        leadership != null && !leadership.isOver() && leadership.epoch() >= clientEpoch
            ? null
            : reroute();
    if (!mayRead(call)) {
      unstage();
      fail(Errors.TOPIC_AUTHORIZATION_FAILED);
      return null;
    }
    switch (route) {
      case null -> {}
      case Routing.Here here -> {
        leadership = here.leadership();
        partitionId = leadership.partitionId();
        leadership.watchOnAnyLoop(watcher);
      }
      case Routing.Elsewhere(LeaderAndEpoch leader) -> {
        hint = leader;
        fail(Errors.NOT_LEADER_OR_FOLLOWER);
      }
      case Routing.Unsettled unsettled -> holdOrFail(unsettled.error());
    }
    return leadership;
  }

  private boolean mayRead(Call call) {
    return topicName.isEmpty() || call.may(AclOperation.READ, ResourceType.TOPIC, topicName);
  }

  private Routing.Route reroute() {
    unwatch();
    boolean isConfirmed = confirmation != null && confirmation.getAsBoolean();
    Topic topic = context.routing().topic(key.topic(), key.topicId());
    if (topic != null) {
      topicName = topic.name();
      long named = topic.partitionId(key.partition());
      if (named >= 0) {
        confirmation = null;
        return context.routing().route(named, clientEpoch);
      }
    }
    if (confirmation == null) {
      confirmation = context.routing().confirmMetadata();
    }
    return new Routing.Unsettled(
        Routing.unknownTopic(isConfirmed, topic == null ? key.topicId() : Uuid.ZERO_UUID));
  }

  private void holdOrFail(Errors ifItLasts) {
    if (unservedSinceNanos == SERVED) {
      unservedSinceNanos = context.loop().nanos();
    }
    if (context.loop().nanos() - unservedSinceNanos < Routing.MAX_LEADER_WAIT_NANOS) {
      poll.revisitOnMetadataChange(this);
    } else {
      fail(ifItLasts);
    }
  }

  /**
   * Reports an error. Batches that were already read are committed whatever has happened since, so
   * they are sent first, and the error is found again by a later fetch.
   */
  private void fail(Errors failure) {
    if (stagedBytes == 0) {
      error = failure;
      confirmation = null;
      unservedSinceNanos = SERVED;
      poll.report(this);
    }
    poll.revisit(this);
    poll.answerSoon();
  }

  /** Stages recent batches in place. False if there are none, or if they need a reservation. */
  private boolean borrow(LeaderHandle serving, int mostBytes) {
    BorrowedBatches borrowed = context.borrowed();
    int first = borrowed.size();
    long after = serving.readRecent(nextOffset, mostBytes, borrowed);
    int bytes = borrowed.bytesFrom(first);
    if (bytes == 0 || bytes > LongPoll.ANSWER_BYTES) {
      borrowed.truncate(first);
      return false;
    }
    endOffset = Math.max(endOffset, after); // The partition may have grown meanwhile.
    firstBorrowed = first;
    borrowedBatches = borrowed.size() - first;
    context.responseBudget().charge(bytes);
    cold = false;
    unservedSinceNanos = SERVED;
    staged(bytes, after);
    if (isBehind()) {
      poll.revisit(this);
    }
    return true;
  }

  /** Copies the batches that were borrowed and not sent, before the log can reuse their memory. */
  void keepBorrowed() {
    if (borrowedBatches > 0) {
      var copy = ByteBuffer.allocate(borrowedBytes());
      copyBorrowed(copy);
      long before = chargedBytes();
      borrowedBatches = 0;
      kept = kept == null ? new KeptBatches() : kept;
      kept.addCopy(copy.flip());
      context.responseBudget().charge(chargedBytes() - before);
    }
  }

  private int borrowedBytes() {
    return stagedBytes - (kept == null ? 0 : kept.bytes());
  }

  /** What the staged batches are charged: their memory, or their room in the response. */
  private long chargedBytes() {
    return borrowedBytes() + (kept == null ? 0 : kept.memoryBytes());
  }

  private void read(LeaderHandle serving, int bytes) {
    long offset = nextOffset;
    reading = true;
    cold = false;
    serving.read(offset, bytes, result -> found(serving, offset, result));
    if (reading) {
      cold = true;
      poll.diskReadBegan();
    }
  }

  /**
   * A read returns a whole batch, however little was asked for, so only now is its size known.
   * Nothing has been copied yet. What there is no room for is let go, and read again later.
   */
  private void found(LeaderHandle serving, long offset, ReadResult result) {
    int bytes = result instanceof ReadResult.Batches read ? sizeOf(read.batches()) : 0;
    boolean large = bytes > LongPoll.ANSWER_BYTES;
    if (large && !closed && offset == nextOffset && !context.responseBudget().mayTakeLarge(bytes)) {
      reservation =
          context
              .responseBudget()
              .reserve(poll.user(), bytes, () -> readReserved(serving, offset, bytes));
    } else if (bytes > 0 && context.responseBudget().isFull()) {
      endRead(offset, null);
    } else {
      endRead(offset, result);
    }
  }

  private void readReserved(LeaderHandle serving, long offset, int bytes) {
    reservation = null;
    serving.read(
        offset,
        1,
        result -> {
          context.responseBudget().charge(-bytes);
          endRead(offset, result);
        });
  }

  private void endRead(long offset, @Nullable ReadResult result) {
    reading = false;
    if (!closed) {
      poll.revisit(this);
      if (result != null) {
        accept(offset, result);
      }
    }
    if (cold) {
      poll.diskReadEnded();
    }
  }

  private static int sizeOf(List<ByteBuffer> batches) {
    int bytes = 0;
    for (ByteBuffer batch : batches) {
      bytes += batch.remaining();
    }
    return bytes;
  }

  private void accept(long offset, ReadResult result) {
    if (offset != nextOffset || partitionId < 0) {
      return;
    }
    switch (result) {
      case ReadResult.Batches read -> {
        unservedSinceNanos = SERVED;
        startOffset = read.startOffset();
        endOffset = Math.max(endOffset, read.endOffset());
        keep(read);
      }
      case ReadResult.OutOfRange _ -> fail(Errors.OFFSET_OUT_OF_RANGE);
      case ReadResult.Unavailable _ -> holdOrFail(Errors.NOT_LEADER_OR_FOLLOWER);
    }
  }

  private void keep(ReadResult.Batches read) {
    int bytes = sizeOf(read.batches());
    if (bytes > 0) {
      long before = chargedBytes();
      kept = kept == null ? new KeptBatches() : kept;
      kept.add(read.batches(), bytes, read.mayKeep());
      staged(bytes, RecordBatches.offsetAfter(read.batches().getLast()));
      context.responseBudget().charge(chargedBytes() - before);
    }
  }

  private void staged(int bytes, long offsetAfter) {
    stagedBytes += bytes;
    nextOffset = offsetAfter;
    poll.staged(bytes);
    poll.report(this);
  }

  /** Puts the staged batches in the response that is about to be written. */
  void send() {
    sending = true;
  }

  int sendingBytes() {
    return sending ? stagedBytes : 0;
  }

  @Nullable KeptBatches kept() {
    return kept;
  }

  void copyBorrowed(ByteBuffer out) {
    context.borrowed().copy(firstBorrowed, borrowedBatches, out);
  }

  /** Called once a response that lists this partition has been written. */
  void answered() {
    if (sending) {
      sending = false;
      releaseStaged();
      stagedOffset = nextOffset;
    }
    error = Errors.NONE;
    hint = null;
    if (confirmedIn != UNCONFIRMED && confirmedIn != poll.fetchNumber()) {
      endOffset = -1; // As the client was told, so the next response must list the partition again.
      poll.revisit(this);
    }
  }

  /** Forgets what has been read, and any error in reading it, and goes back to the client. */
  void unstage() {
    releaseStaged();
    stagedOffset = clientOffset;
    nextOffset = clientOffset;
    error = Errors.NONE;
    if (!closed) {
      poll.revisit(this);
    }
  }

  private void releaseStaged() {
    context.responseBudget().charge(-chargedBytes());
    poll.staged(-stagedBytes);
    stagedBytes = 0;
    kept = null;
    borrowedBatches = 0;
  }

  void close() {
    closed = true;
    unstage();
    unwatch();
  }

  /**
   * Stops watching the partition. It also leaves the queue for a large batch, which was to be read
   * through the same leader handle.
   */
  private void unwatch() {
    if (reservation != null) {
      reservation.cancel();
      reservation = null;
      endRead(nextOffset, null);
    }
    if (leadership != null) {
      leadership.unwatch(watcher);
      leadership = null;
      confirmedIn = UNCONFIRMED;
      awaitsReadIndex = false;
    }
  }

  private void partitionChanged() {
    if (!changed) {
      changed = true;
      poll.onChanged(this);
    }
  }

  void onChangeSeen() {
    changed = false;
    if (!closed) {
      poll.revisit(this);
    }
  }
}
