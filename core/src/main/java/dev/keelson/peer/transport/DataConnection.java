package dev.keelson.peer.transport;

import dev.keelson.loop.KeptBuffers;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Loops;
import dev.keelson.loop.OffHeap;
import dev.keelson.loop.ShardLoop;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A link's data connection, which all loops share. Each thread sends its own frames, one for each
 * turn. One shard, the <i>reader</i>, watches for frames, though any may read them, one at a time.
 * Whoever has read a frame passes every message to the loop that handles it.
 *
 * <p>Flow control is by credit: a limit on the total bytes that may be sent. The receiver keeps the
 * limit ahead of what its loops have dealt with, by as much as it can hold in memory if its disk
 * stops. Only log entries wait for credit.
 */
final class DataConnection {
  /** What a connection needs from its node. Any loop may call. */
  interface Owner {
    long durablePosition();

    /** How many bytes the other end may send beyond those that have been dealt with. */
    long creditShareBytes();

    /** Called on the loop that the messages are for. They are valid until it returns. */
    void onMessages(Loop loop, ByteBuffer frame, int from, int to);

    /** A frame has arrived. Called on the shard that reads. */
    void onFrame();

    /** The frame is about to be sent, and may be given a last message. */
    void beforeSend(FrameBuilder frame);
  }

  private static final int PARCEL_BYTES = Parcels.BLOCK_BYTES / 2;

  private final ShardLoop reader;
  private final FrameChannel channel;
  private final Owner owner;

  /** Each thread makes and uses its own. */
  private final @Nullable Outgoing[] byThread;

  private final KeptBuffers.Keeper keeper;
  private final Parcels parcels;

  /** Those that other shards have read for it, and that wait in its mailbox. */
  private final AtomicLong parcelsForReader = new AtomicLong();

  private final AtomicLong sentBytes = new AtomicLong();
  private final AtomicLong finishedBytes = new AtomicLong();
  private volatile long receivedBytes;
  private volatile long finishedWhenGranted;
  private volatile long sendLimit;
  private volatile long durablePosition;

  DataConnection(ShardLoop reader, FrameChannel channel, Owner owner) {
    this.reader = reader;
    this.channel = channel;
    this.owner = owner;
    keeper = reader.loops().keptBuffers().new Keeper();
    parcels = new Parcels(keeper, reader.loops().bufferPool());
    byThread = new Outgoing[reader.loops().count()];
  }

  /** Every loop must have been sent word of the link first, or it would drop the first messages. */
  void startReading(Runnable whenBroken) {
    channel.readWith(FrameBuilder::check, this::receive, whenBroken);
    channel.moveTo(reader);
  }

  void close() {
    channel.close();
    keeper.close();
  }

  ShardLoop reader() {
    return reader;
  }

  FrameChannel channel() {
    return channel;
  }

  /** Starts a message in this turn's frame: see {@link FrameBuilder#add}. */
  ByteBuffer add(FrameBuilder.Kind kind, Service service, int call, int length) {
    Outgoing outgoing = outgoing();
    if (outgoing.frame.sizeBytes() > 0 && !outgoing.frame.hasRoomFor(length)) {
      outgoing.sendNow();
    }
    outgoing.sendSoon();
    return outgoing.frame.add(kind, service, call, length);
  }

  private Outgoing outgoing() {
    int thread = reader.loops().thread();
    Outgoing outgoing = byThread[thread];
    if (outgoing == null) {
      outgoing = new Outgoing();
      byThread[thread] = outgoing;
    }
    return outgoing;
  }

  /** One thread's messages, until its turn ends. */
  private final class Outgoing implements Runnable {
    private final OffHeap offHeap = OffHeap.forAnyThread();
    final FrameBuilder frame = new FrameBuilder(offHeap::allocate);
    private boolean isDue;

    void sendSoon() {
      if (!isDue) {
        isDue = true;
        reader.loops().current().atTurnEnd(this);
      }
    }

    /** A frame with no messages only renews the other end's credit. */
    @Override
    public void run() {
      isDue = false;
      if (frame.sizeBytes() > 0 || owesCredit()) {
        sendNow();
      }
    }

    void sendNow() {
      send(frame);
      frame.clear(keeper);
      offHeap.free();
    }
  }

  /**
   * Every frame carries this node's durable position. So whoever receives an acknowledgment has
   * also learned how far the log was durable, and can later prove that the disk was rolled back.
   */
  void send(FrameBuilder frame) {
    owner.beforeSend(frame);
    sentBytes.addAndGet(frame.sizeBytes());
    channel.send(frame.seal(owner.durablePosition(), grantCredit()));
  }

  /** The credit limit to send to the other end now. */
  long grantCredit() {
    long finished = finishedBytes.get();
    finishedWhenGranted = finished;
    return finished + owner.creditShareBytes();
  }

  /** Whether the other end may run out of credit before anything else would renew it. */
  private boolean owesCredit() {
    long shareBytes = owner.creditShareBytes();
    return shareBytes > 0 && finishedBytes.get() - finishedWhenGranted > shareBytes / 2;
  }

  void onCredit(long limit) {
    sendLimit = limit;
  }

  long creditBytes() {
    return sendLimit - sentBytes.get() - outgoing().frame.sizeBytes();
  }

  long sentBytes() {
    return sentBytes.get();
  }

  long receivedBytes() {
    return receivedBytes;
  }

  /** The highest that a frame has given. After the close it covers every frame that is acted on. */
  long durablePosition() {
    return durablePosition;
  }

  /** Messages in a row that are for the same loop are passed on together. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // One shard at a time writes these.
  private void receive(ByteBuffer frame) {
    durablePosition = Math.max(durablePosition, FrameBuilder.durablePosition(frame));
    if (!channel.isOpen()) {
      return; // The control loop may already have taken the last position.
    }
    onCredit(FrameBuilder.creditLimit(frame));
    owner.onFrame();
    int from = frame.position() + FrameBuilder.FRAME_HEADER_BYTES;
    receivedBytes += frame.limit() - from;
    while (from < frame.limit()) {
      Loop handler = handlerOf(frame, from);
      int to = FrameBuilder.next(frame, from);
      while (to < frame.limit() && handler.equals(handlerOf(frame, to))) {
        to = FrameBuilder.next(frame, to);
      }
      pass(handler, frame, from, to);
      from = to;
    }
  }

  /** A shard on this thread reads its messages in place, unless they would overtake others. */
  private void pass(Loop handler, ByteBuffer frame, int from, int to) {
    if (handler.equals(reader)
        && reader.equals(reader.loops().current())
        && parcelsForReader.get() == 0) {
      deliver(handler, frame, from, to);
    } else if (!(handler instanceof ShardLoop shard
        && shard.tryRunNow(new Delivery(shard, frame, from, to, null)))) {
      post(handler, frame, from, to);
    }
  }

  /** A long run of messages is cut, so that its parts fit in the blocks with little waste. */
  private void post(Loop handler, ByteBuffer frame, int from, int to) {
    for (int start = from, end; start < to; start = end) {
      end = to - start <= PARCEL_BYTES ? to : FrameBuilder.next(frame, start);
      while (end < to && FrameBuilder.next(frame, end) - start <= PARCEL_BYTES) {
        end = FrameBuilder.next(frame, end);
      }
      if (handler.equals(reader)) {
        parcelsForReader.incrementAndGet();
      }
      if (end - start >= OffHeap.MIN_BYTES) {
        postOffHeap(handler, frame, start, end - start);
      } else {
        Parcels.Parcel parcel = parcels.copy(frame, start, end);
        handler.execute(
            new Delivery(handler, parcel.block().bytes, parcel.from(), parcel.to(), parcel));
      }
    }
  }

  private void postOffHeap(Loop handler, ByteBuffer frame, int from, int length) {
    var memory = OffHeap.forAnyThread();
    ByteBuffer copy = memory.allocate(length).put(0, frame, from, length);
    handler.execute(
        () -> {
          deliver(handler, copy, 0, length);
          memory.free();
          if (handler.equals(reader)) {
            parcelsForReader.decrementAndGet();
          }
        });
  }

  private Loop handlerOf(ByteBuffer frame, int message) {
    Loops loops = reader.loops();
    if (FrameBuilder.kind(frame, message) == FrameBuilder.Kind.REPLY) {
      int caller = PendingCalls.callerOf(FrameBuilder.call(frame, message));
      return loops.get(Math.min(caller, loops.count() - 1));
    }
    return FrameBuilder.service(frame, message)
        .handlerOf(
            reader,
            frame,
            message + FrameBuilder.MESSAGE_HEADER_BYTES,
            FrameBuilder.length(frame, message));
  }

  private void deliver(Loop handler, ByteBuffer frame, int from, int to) {
    finishedBytes.addAndGet(to - from);
    try {
      owner.onMessages(handler, frame, from, to);
    } catch (MalformedException e) {
      channel.closeFor(e);
    }
    if (owesCredit()) {
      outgoing().sendSoon();
    }
  }

  private final class Delivery implements Runnable {
    private final Loop handler;
    private final ByteBuffer frame;
    private final int from;
    private final int to;
    private final Parcels.@Nullable Parcel parcel;

    Delivery(Loop handler, ByteBuffer frame, int from, int to, Parcels.@Nullable Parcel parcel) {
      this.parcel = parcel;
      this.handler = handler;
      this.frame = frame;
      this.from = from;
      this.to = to;
    }

    @Override
    public void run() {
      deliver(handler, frame, from, to);
      if (parcel != null) {
        parcel.release();
        if (handler.equals(reader)) {
          parcelsForReader.decrementAndGet();
        }
      }
    }
  }
}
