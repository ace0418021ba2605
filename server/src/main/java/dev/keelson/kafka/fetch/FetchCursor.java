package dev.keelson.kafka.fetch;

import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.door.ReservationPool.Reservation;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.routing.ForwardedReader;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.PartitionReader;
import dev.keelson.partition.ReadResult;
import dev.keelson.record.RecordBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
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
 * if a ReadIndex round that began after the fetch arrived has confirmed the leader. Kafka has no
 * way to say that it is not known, so until then the partition is left out, or gets an error. Saved
 * batches stay true, so what has been read is <i>held</i> for the next fetch that is confirmed.
 *
 * <p>Batches with no records are passed over: see {@link EmptyRange}.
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
  private static final long NO_ROUND = Long.MAX_VALUE;

  /** One slow round may have been a pause. So a longer wait than this takes several in a row. */
  private static final long LONG_ROUND_NANOS = Nanos.seconds(1);

  private static final long MAX_ROUND_NANOS = Nanos.seconds(8);

  /** Every idle partition of a gateway's client has such a read waiting, so it is small. */
  private static final int AWAITED_BYTES = 16 << 10;

  final Key key;

  /** Belongs to the session's {@link CursorTable}. */
  @Nullable FetchCursor nextInBucket;

  private final LongPoll poll;
  private final FetchContext context;
  private final Runnable watcher = this::partitionChanged;

  private long clientOffset = -1;
  private int clientEpoch = -1;
  private int maxBytes;

  private @Nullable PartitionReader reader;
  private boolean readsAtFollower;
  private boolean hasTriedFollower;

  /** The leader epoch in which this node has failed the consumer as a follower. */
  private int failedEpoch = -1;

  /** The ticket for which a round was last begun, and when that round is expected to end. */
  private long askedFor;

  private long roundDueNanos = NO_ROUND;

  /** The ticket of the last fetch to wait for that round. */
  private long awaitedBy = UNCONFIRMED;

  /** How long the next round is expected to take, by the last if that confirmed the reader. */
  private long roundNanos;

  /** The ticket of the last fetch for which the reader was confirmed. */
  private long confirmedFor = UNCONFIRMED;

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

  /** The last empty batches that were read. It spares reading them again for each fetch. */
  private @Nullable EmptyRange empty;

  /** Whether the staged batches go in the response that is being written. */
  private boolean sending;

  private @Nullable ByteBuffer emptyEnding;
  private boolean reading;
  private WaitingReads.@Nullable Read waitingRead;

  /** Its place in the line for room for a large batch, if any. */
  private Loop.@Nullable Timer reservation;

  private boolean cold;
  private Errors error = Errors.NONE;
  private @Nullable LeaderAndEpoch hint;
  private int preferredReplica = -1;
  private long startOffset = -1;

  /** How far this consumer may read, which for read_committed is the stable offset. */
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
    if (leaderEpoch != clientEpoch || reader == null) {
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
   * Stops reading a partition that no longer has its name. This node goes on leading a deleted
   * partition until it has saved the deletion, and by then another topic may have the same name.
   */
  void leaveIfDeleted() {
    if (reader != null) {
      Topic topic = context.routing().topic(topicName);
      if (topic == null || topic.partitionId(key.partition()) != reader.partitionId()) {
        unwatch();
      }
    }
  }

  void stopForwarding() {
    if (reader instanceof ForwardedReader) {
      unwatch();
    }
  }

  /**
   * Lets go of what may not be sent: what has been deleted or forbidden since it was read, or has
   * no confirmation in sight. A visit reads it again, or gives the error.
   */
  void unstageIfWithdrawn(Call call) {
    if (reader == null) {
      return;
    } else if (!isConfirmed()) {
      confirmedFor = UNCONFIRMED;
      endOffset = -1;
      poll.revisit(this);
      if (isRoundOverdue()) {
        unstageBatches();
      }
    } else if (hasStaged()
        && (reader.startOffset() > Math.max(stagedOffset, startWhenStaged) || !mayRead(call))) {
      unstage();
    }
  }

  /** Whether the client can be moved on, if only by an empty batch. */
  boolean hasStaged() {
    return nextOffset > stagedOffset;
  }

  /** Whether it has staged batches that may go in the answer to the fetch in progress. */
  boolean hasReady() {
    return hasStaged() && isConfirmed();
  }

  /** The size of the staged batches that await a confirmation. */
  int heldBytes() {
    return isConfirmed() ? 0 : stagedBytes;
  }

  /** Whether a visit could at most read ahead, since the reader's round has yet to end. */
  boolean awaitsRound() {
    return !isConfirmed() && reader != null && roundDueNanos != NO_ROUND && !reader.isOver();
  }

  /** Whether its reads take time, and so should be made before the round that lets them go. */
  boolean mayReadAhead() {
    return (cold || reader instanceof ForwardedReader) && startOffset >= 0 && !isRoundOverdue();
  }

  private boolean isRoundOverdue() {
    return roundDueNanos <= context.loop().nanos() - LONG_ROUND_NANOS;
  }

  /** The size of the staged batches that have records. */
  int stagedBytes() {
    return stagedBytes;
  }

  /** Whether the partition has more than has been read. */
  boolean isBehind() {
    return nextOffset < endOffset;
  }

  private boolean isConfirmed() {
    return confirmedFor == poll.ticket();
  }

  /** Whether there is an error, a high watermark or another replica to tell of. */
  boolean hasAnswer() {
    return error != Errors.NONE || isConfirmed() || preferredReplica >= 0;
  }

  int preferredReplica() {
    return preferredReplica;
  }

  String topicName() {
    return topicName;
  }

  long sendingMessages() {
    // A batch can stand for a recovery's jump, but has no more messages than bytes.
    return Math.clamp(nextOffset - stagedOffset, 0, sendingBytes());
  }

  long startOffset() {
    return startOffset < 0 && reader != null ? reader.startOffset() : startOffset;
  }

  /** -1 unless the leader is confirmed for the fetch in progress. */
  long endOffset() {
    return reader != null && isConfirmed() ? Math.max(endOffset, reader.endOffset()) : -1;
  }

  /** Never beyond {@code endOffset}, which was read first. */
  long stableOffset(long endOffset) {
    return reader == null || !reader.isStableOffsetKnown()
        ? -1
        : Math.min(endOffset, reader.stableOffset());
  }

  Errors error() {
    return hasAnswer() ? error : Errors.NOT_LEADER_OR_FOLLOWER;
  }

  /** Whether the last read had to wait, for the disk or for memory. */
  boolean isCold() {
    return cold;
  }

  /** The node whose disk a read would use, as far as is known here. */
  int readingNode() {
    LeaderAndEpoch leader =
        reader instanceof ForwardedReader ? context.routing().leaderOf(reader.partitionId()) : null;
    return leader == null ? context.routing().self() : leader.node();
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
    PartitionReader serving = findReader(call);
    if (serving == null) {
      return;
    }
    if (roundDueNanos == NO_ROUND) {
      confirm();
    }
    if (!isConfirmed() || serving.expectsMore()) {
      poll.revisit(this);
    }
    if (!isConfirmed()) {
      if (mayReadAhead() && poll.hasRoomToHold()) {
        readAhead(serving, roomBytes);
      }
      return;
    }
    long readable = serving.endOffset(poll.isolation());
    if (readable != endOffset || serving.startOffset() != startOffset) {
      endOffset = readable;
      startOffset = serving.startOffset();
      poll.report(this);
    }
    if (!hasStaged()) {
      startWhenStaged = startOffset;
      if (sendsToFollower(serving)) {
        return;
      }
    }
    if (mustRebuildTable(call, serving)) {
      fail(Errors.OFFSET_OUT_OF_RANGE);
      return;
    }
    if (empty != null && empty.holds(nextOffset)) {
      staged(0, empty.toOffset());
    }
    if (nextOffset >= endOffset && nextOffset <= serving.endOffset()) {
      unservedSinceNanos = SERVED;
      cold = false;
      awaitMore(serving);
    } else if (hasStagedEnough()) {
      poll.revisit(this);
    } else {
      int bytes = bytesToRead(roomBytes);
      long from = nextOffset;
      if (!borrow(serving, bytes)) {
        read(serving, bytes);
      }
      if (stagedBytes == 0 && nextOffset > from) {
        poll.readOn();
      }
    }
  }

  private int bytesToRead(int roomBytes) {
    return Math.clamp(maxBytes - (long) stagedBytes, 1, roomBytes);
  }

  /** An offset that may be out of range is left for a visit that is confirmed. */
  private void readAhead(PartitionReader serving, int roomBytes) {
    if (nextOffset < serving.startOffset()
        || nextOffset > serving.endOffset()
        || serving.isInJump(clientOffset)) {
      return;
    } else if (nextOffset >= serving.endOffset(poll.isolation())) {
      awaitMore(serving);
    } else if (!hasStagedEnough()) {
      read(serving, bytesToRead(roomBytes));
    }
  }

  /** A forwarded reader runs no watcher. With no room for a long poll, each fetch asks again. */
  private void awaitMore(PartitionReader serving) {
    if (serving instanceof ForwardedReader forwarded
        && !poll.forwarded()
            .await(
                this, forwarded, nextOffset, Math.min(maxBytes, AWAITED_BYTES), poll.isolation())) {
      poll.revisit(this);
    }
  }

  /** What the long poll brings is staged if there is room. Otherwise a visit reads it again. */
  void onMore(ForwardedReader polled, long offset, ReadResult result) {
    if (closed) {
      return;
    }
    boolean isWanted =
        switch (result) {
          case ReadResult.Batches read ->
              !read.batches().isEmpty()
                  && sizeOf(read.batches()) <= LongPoll.ANSWER_BYTES
                  && !hasStagedEnough()
                  && !context.responseBudget().isWanted();
          case ReadResult.OutOfRange _ -> true;
          case ReadResult.Unavailable _ -> false;
        };
    if (isWanted && !reading && polled.equals(reader)) {
      accept(offset, result);
    }
    poll.revisit(this);
    poll.onReadEnded();
  }

  /**
   * Others are led from a deleted stream's offsets to its namesake's start, and across a jump.
   * Kafka Streams would then keep rows that the partition lacks: it empties a table only if the
   * consumer that fills it is out of range.
   */
  private boolean mustRebuildTable(Call call, PartitionReader serving) {
    return call.client().fillsTable()
        && ((0 < nextOffset && nextOffset < startOffset) || serving.isInJump(clientOffset));
  }

  /**
   * A prompt consumer's answer does not wait for a read that would only top it up. So the little
   * that such a read gave would take a whole fetch of its own. See journal/archive-tiering.md.
   */
  private boolean hasStagedEnough() {
    long leftBytes = maxBytes - (long) stagedBytes;
    if (cold && (poll.fillsAnswer() || !isConfirmed())) {
      return stagedBytes > 0 && leftBytes <= maxBytes / 8;
    } else if (cold && stagedBytes >= LongPoll.MAX_MIN_BYTES) {
      return leftBytes < LongPoll.ANSWER_BYTES;
    }
    return stagedBytes > 0 && leftBytes <= 0;
  }

  /** As {@link #confirm}, for a partition that is to be listed even if it gets no visit. */
  void findAndConfirm(Call call, boolean mayOmit) {
    if (mayOmit && reader instanceof ForwardedReader && !awaitsReport) {
      return; // To list an idle partition would cost each fetch two calls to its leader.
    }
    if (!reading && (reader == null || (!isConfirmed() && reader.isOver()))) {
      findReader(call);
    }
    confirm();
  }

  /** Begins a round for the fetch in progress, unless that needs none or has had one. */
  void confirm() {
    PartitionReader serving = reader;
    long ticket = poll.ticket();
    if (serving == null || isConfirmed() || serving.isOver()) {
      return;
    }
    if (serving.isConfirmedFor(ticket)) {
      confirmedFor = ticket;
      poll.rounds().onConfirmed(ticket);
    } else if (askedFor == ticket || awaitedBy == ticket) {
      return;
    } else if (!poll.rounds().isLate(roundDueNanos)) {
      beginRound(serving, ticket);
    } else if (poll.rounds().await(roundDueNanos)) {
      awaitedBy = ticket; // More rounds would only pile up behind the late one.
    }
  }

  /** Beside an earlier fetch's round, another is begun only if this fetch will wait for it. */
  private void beginRound(PartitionReader serving, long ticket) {
    long beganNanos = context.loop().nanos();
    // Where the replicas are far apart, a fixed wait would never see a round end.
    long dueNanos = beganNanos + roundNanos;
    boolean isAwaited = poll.rounds().await(dueNanos);
    if (isAwaited || roundDueNanos == NO_ROUND) {
      awaitedBy = isAwaited ? ticket : UNCONFIRMED;
      askedFor = ticket;
      roundDueNanos = dueNanos;
      serving.confirm(ticket, new Round(this, serving, ticket, beganNanos));
    }
  }

  private record Round(FetchCursor cursor, PartitionReader serving, long ticket, long beganNanos)
      implements Consumer<Boolean> {
    @Override
    public void accept(Boolean confirmed) {
      cursor.onRoundEnded(serving, ticket, beganNanos, confirmed);
    }
  }

  private void onRoundEnded(
      PartitionReader serving, long ticket, long beganNanos, boolean confirmed) {
    if (!serving.equals(reader)) {
      return;
    }
    if (confirmed) {
      confirmedFor = Math.max(confirmedFor, ticket);
      long mostNanos = Math.clamp(2 * roundNanos, LONG_ROUND_NANOS, MAX_ROUND_NANOS);
      roundNanos = Math.min(context.loop().nanos() - beganNanos, mostNanos);
      poll.rounds().onConfirmed(ticket);
    } else if (readsAtFollower) {
      leaveFollower();
    } else {
      confirmedFor = UNCONFIRMED;
      roundNanos = 0;
      poll.revisit(this);
    }
    if (askedFor == ticket) {
      endRound();
    }
  }

  private void endRound() {
    if (roundDueNanos != NO_ROUND) {
      roundDueNanos = NO_ROUND;
      poll.onRoundEnded(awaitedBy);
      awaitedBy = UNCONFIRMED;
    }
  }

  private @Nullable PartitionReader findReader(Call call) {
    boolean serves = reader != null && !reader.isOver() && reader.epoch() >= clientEpoch;
    if (!serves) {
      unwatch();
    }
    // In this order, so that the topic is from metadata no older than the confirmation.
    boolean isFinal = !serves && confirmation != null && confirmation.getAsBoolean();
    Topic topic = serves ? null : context.routing().topic(key.topic(), key.topicId());
    topicName = topic == null ? topicName : topic.name();
    if (!mayRead(call)) {
      unstage();
      fail(Errors.TOPIC_AUTHORIZATION_FAILED);
      return null;
    } else if (serves) {
      return reader;
    }
    long partitionId = topic == null ? -1 : topic.partitionId(key.partition());
    if (partitionId >= 0) {
      confirmation = null;
      boolean forwards =
          Routing.mayHaveGateway(call, clientEpoch) && !context.routing().isUnfitAsGateway();
      route(partitionId, forwards);
    } else {
      confirmation = confirmation == null ? context.routing().confirmMetadata() : confirmation;
      holdOrFail(Routing.unknownTopic(isFinal, topic == null ? key.topicId() : Uuid.ZERO_UUID));
    }
    return reader;
  }

  private void route(long partitionId, boolean forwards) {
    boolean triesFollower = poll.near().isHere() && !hasTriedFollower && preferredReplica < 0;
    hasTriedFollower = false;
    switch (context.routing().route(partitionId, clientEpoch)) {
      case Routing.Here here -> watch(here.leadership().reader(), false);
      case Routing.Route _ when triesFollower -> {
        reading = true;
        waitingRead = poll.diskReadBegan(readingNode(), 0);
        context.partitions().openFollower(partitionId, opened -> onFollower(opened, forwards));
      }
      case Routing.Route _ when forwards ->
          watch(new ForwardedReader(context.loop(), context.partitions(), partitionId), false);
      case Routing.Elsewhere(LeaderAndEpoch leader) -> {
        hint = leader;
        fail(Errors.NOT_LEADER_OR_FOLLOWER);
      }
      case Routing.Unsettled unsettled -> holdOrFail(unsettled.error());
    }
  }

  private void watch(PartitionReader found, boolean isFollower) {
    reader = found;
    readsAtFollower = isFollower;
    found.watchOnAnyLoop(watcher);
  }

  /**
   * A follower that is only between two leaders holds its consumer for a while. Any other names the
   * leader as the replica to read from, since at an error some clients stay for five minutes.
   */
  private void onFollower(@Nullable PartitionReader opened, boolean forwards) {
    reading = false;
    if (closed) {
      endWaitingRead();
      return;
    }
    boolean isWell =
        opened == null && context.partitions().isFitForReaders(context.routing().self());
    if (opened != null && opened.epoch() >= clientEpoch && opened.epoch() != failedEpoch) {
      watch(opened, true);
      poll.revisit(this);
    } else if (forwards || (isWell && !hasWaitedEnough()) || !sendToLeader()) {
      hasTriedFollower = true;
      poll.revisit(this);
    }
    endWaitingRead();
  }

  /** False if no other node is known to lead. One that seems down may only be cut off from here. */
  boolean sendToLeader() {
    Topic topic = context.routing().topic(topicName);
    LeaderAndEpoch leader =
        topic == null ? null : context.routing().leaderOf(topic.partitionId(key.partition()));
    if (leader == null || leader.node() == context.routing().self() || error != Errors.NONE) {
      return false;
    }
    sendTo(leader.node());
    return true;
  }

  private void leaveFollower() {
    failedEpoch = reader == null ? -1 : reader.epoch();
    unwatch();
  }

  /** An offset that is out of range is for the leader to refuse. */
  private boolean sendsToFollower(PartitionReader serving) {
    boolean mayGo = !readsAtFollower && startOffset <= nextOffset && nextOffset <= endOffset;
    int follower =
        mayGo && preferredReplica < 0
            ? poll.near().takeFollowerOf(serving.partitionId())
            : preferredReplica;
    if (follower >= 0) {
      sendTo(follower);
    }
    return follower >= 0;
  }

  private void sendTo(int replica) {
    preferredReplica = replica;
    fail(Errors.NONE);
  }

  private boolean mayRead(Call call) {
    return topicName.isEmpty() || call.may(AclOperation.READ, ResourceType.TOPIC, topicName);
  }

  private void holdOrFail(Errors ifItLasts) {
    if (unservedSinceNanos == SERVED) {
      unservedSinceNanos = context.loop().nanos();
    }
    if (hasWaitedEnough()) {
      fail(ifItLasts);
    } else {
      poll.revisitOnMetadataChange(this);
    }
  }

  private boolean hasWaitedEnough() {
    return unservedSinceNanos != SERVED
        && context.loop().nanos() - unservedSinceNanos >= Routing.MAX_LEADER_WAIT_NANOS;
  }

  /** Reports an error. Staged batches are sent first, and a later fetch finds the error again. */
  private void fail(Errors failure) {
    // A consumer may have been sent here as to the leader. One with no epoch stays at an error.
    if (failure == Errors.NOT_LEADER_OR_FOLLOWER
        && (poll.near().isHere() || (poll.near().isKnown() && clientEpoch < 0))) {
      sendToLeader();
    }
    if (stagedBytes == 0) {
      nextOffset = stagedOffset;
      error = failure;
      confirmation = null;
      unservedSinceNanos = SERVED;
      poll.report(this);
    }
    poll.revisit(this);
    poll.answerSoon();
  }

  /** Stages recent batches in place. False if there are none, or they are not fit to be sent so. */
  private boolean borrow(PartitionReader serving, int mostBytes) {
    BorrowedBatches borrowed = context.borrowed();
    int first = borrowed.size();
    long after = serving.readRecent(nextOffset, mostBytes, poll.isolation(), borrowed);
    int bytes = borrowed.bytesFrom(first);
    if (bytes == 0 || bytes > LongPoll.ANSWER_BYTES || borrowed.hasEmptyFrom(first)) {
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

  private void read(PartitionReader serving, int bytes) {
    long offset = nextOffset;
    reading = true;
    cold = false;
    serving.read(offset, bytes, poll.isolation(), result -> found(serving, offset, result));
    if (reading) {
      cold = true;
      waitingRead = poll.diskReadBegan(readingNode(), bytes);
    }
  }

  /**
   * A read returns a whole batch, however little was asked for, so only now is its size known.
   * Nothing has been copied yet. What there is no room for is let go, and read again later.
   */
  private void found(PartitionReader serving, long offset, ReadResult result) {
    int bytes = result instanceof ReadResult.Batches read ? sizeOf(read.batches()) : 0;
    boolean large = bytes > LongPoll.ANSWER_BYTES;
    if (large
        && !closed
        && offset == nextOffset
        && !context.responseBudget().largeBatches().wouldGrant(bytes)) {
      reservation =
          context
              .responseBudget()
              .largeBatches()
              .await(poll.user(), bytes, room -> readReserved(serving, offset, room));
    } else if (bytes > 0 && context.responseBudget().isFull()) {
      endRead(offset, null);
    } else {
      endRead(offset, serving.equals(reader) ? result : null);
    }
  }

  private void readReserved(PartitionReader serving, long offset, Reservation room) {
    reservation = null;
    serving.read(
        offset,
        1,
        poll.isolation(),
        result -> {
          room.release();
          endRead(offset, serving.equals(reader) ? result : null);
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
      // Every forwarded read waits. Only one that leaves more behind it may be of the disk.
      cold = isBehind() || !(reader instanceof ForwardedReader);
      endWaitingRead();
    }
  }

  private void endWaitingRead() {
    if (waitingRead != null) {
      poll.diskReadEnded(waitingRead);
      waitingRead = null;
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
    if (offset != nextOffset) {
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
      case ReadResult.Unavailable _ when readsAtFollower -> leaveFollower();
      // The leader is busy, or has changed. An error would only make the client's group rebalance.
      case ReadResult.Unavailable _ when reader instanceof ForwardedReader -> poll.revisit(this);
      case ReadResult.Unavailable _ -> holdOrFail(Errors.NOT_LEADER_OR_FOLLOWER);
    }
  }

  private void keep(ReadResult.Batches read) {
    var batches = new ArrayList<ByteBuffer>(read.batches().size());
    long offset = nextOffset;
    for (ByteBuffer batch : read.batches()) {
      if (batch.remaining() == EmptyRange.BATCH_BYTES) {
        empty = EmptyRange.of(empty, offset, batch);
      } else {
        batches.add(batch);
      }
      offset = RecordBatches.offsetAfter(batch);
    }
    int bytes = sizeOf(batches);
    long before = chargedBytes();
    if (bytes > 0) {
      kept = kept == null ? new KeptBatches() : kept;
      kept.add(batches, bytes, read.mayKeep());
    }
    staged(bytes, offset);
    context.responseBudget().charge(chargedBytes() - before);
  }

  private void staged(int bytes, long offsetAfter) {
    stagedBytes += bytes;
    nextOffset = offsetAfter;
    poll.staged(bytes);
    poll.report(this);
  }

  /** Puts the staged batches in the response that is about to be written. */
  void send(EmptyRange.Form form) {
    sending = true;
    emptyEnding =
        empty != null && form != EmptyRange.Form.NOTHING && mayEndWith(empty)
            ? empty.batch(form)
            : null;
  }

  /** No consumer is led into a jump, so that one which is there has read what was given up. */
  private boolean mayEndWith(EmptyRange range) {
    return range.toOffset() == nextOffset && (reader == null || !reader.isInJump(nextOffset));
  }

  int sendingBytes() {
    return sending ? stagedBytes + (emptyEnding == null ? 0 : emptyEnding.remaining()) : 0;
  }

  /** What is being sent for offsets with no records that follow the staged batches, if anything. */
  @Nullable ByteBuffer emptyEnding() {
    return emptyEnding;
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
    preferredReplica = -1;
  }

  /** Forgets what has been read, and any error in reading it, and goes back to the client. */
  void unstage() {
    unstageBatches();
    error = Errors.NONE;
  }

  private void unstageBatches() {
    releaseStaged();
    stagedOffset = clientOffset;
    nextOffset = clientOffset;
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
    unwatch();
  }

  /**
   * Stops watching the partition, and forgets all that was read there. It also leaves the queue for
   * a large batch.
   */
  void unwatch() {
    if (reservation != null) {
      reservation.cancel();
      reservation = null;
      endRead(nextOffset, null);
    }
    if (reader != null) {
      reader.unwatch(watcher);
      reader = null;
      confirmedFor = UNCONFIRMED;
      startOffset = -1;
      endOffset = -1;
      empty = null;
      unstage();
      endRound();
      askedFor = UNCONFIRMED;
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
