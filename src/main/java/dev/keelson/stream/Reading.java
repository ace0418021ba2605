package dev.keelson.stream;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.Peers.Service;
import dev.keelson.stream.ReadResult.Batches;
import dev.keelson.stream.ReadResult.OutOfRange;
import dev.keelson.stream.ReadResult.Unavailable;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads for clients that cannot be sent to the leader: long polls, carried there if need be. */
final class Reading {
  private static final long REPLY_WITHIN_NANOS = Nanos.seconds(10);
  private static final long LONGEST_WAIT_NANOS = Nanos.seconds(120);
  private static final int MAX_REMOTE_BYTES = 1 << 20;
  private static final long ALLOWANCE_BYTES = 4 << 20;
  private static final long ALLOWANCE_NANOS = Nanos.millis(50);

  record Request(long stream, long offset, int maxBytes, long waitNanos) {}

  private final Replicas node;
  private final Gateway gateway;
  private long allowedBytes;
  private long allowanceEndsNanos;

  Reading(Replicas node, Gateway gateway) {
    this.node = node;
    this.gateway = gateway;
    node.links
        .post()
        .respond(
            Service.READ,
            in -> new Request(in.getLong(), in.getLong(), in.getInt(), in.getLong()),
            (from, request, reply) ->
                here(request, result -> reply.accept(encode(withinAllowance(from, result)))));
  }

  /**
   * One message can end the waits of a whole fleet's readers, and each reply is a copy of it.
   * Replies must not pile up in a link either, where they would delay entries and hold memory.
   */
  private ReadResult withinAllowance(int reader, ReadResult result) {
    if (!(result instanceof Batches found) || found.batches().isEmpty()) {
      return result;
    }
    if (node.loop.nanos() >= allowanceEndsNanos) {
      allowanceEndsNanos = node.loop.nanos() + ALLOWANCE_NANOS;
      allowedBytes = ALLOWANCE_BYTES;
    }
    if (allowedBytes <= 0 || node.links.post().queuedBytes(reader) > ALLOWANCE_BYTES) {
      return new Unavailable();
    }
    allowedBytes -= found.batches().stream().mapToLong(ByteBuffer::remaining).sum();
    return result;
  }

  void atLeader(Request request, Consumer<ReadResult> done) {
    Replica replica = node.replica(request.stream);
    int leader = replica == null ? -1 : replica.leaderNode();
    leader = leader >= 0 ? leader : node.directory.leaderOf(request.stream);
    boolean outOfReach = gateway.isCutOff() && !node.links.isUp(leader);
    if (leader < 0 || leader == node.links.self() || outOfReach) {
      here(request, done);
      return;
    }
    var out = ByteBuffer.allocate(28).putLong(request.stream).putLong(request.offset);
    out.putInt(Math.min(request.maxBytes, MAX_REMOTE_BYTES)).putLong(request.waitNanos).flip();
    long timeoutNanos = request.waitNanos + REPLY_WITHIN_NANOS;
    node.links
        .post()
        .call(
            leader,
            Service.READ,
            out,
            timeoutNanos,
            Reading::decode,
            result -> done.accept(result == null ? new Unavailable() : result));
  }

  private void here(Request request, Consumer<ReadResult> done) {
    Tenure tenure = gateway.tenure(request.stream);
    if (tenure == null) {
      done.accept(new Unavailable());
    } else if (request.offset == tenure.endOffset() && request.waitNanos > 0) {
      new Poll(tenure, request, done).start();
    } else {
      tenure.read(request.offset, request.maxBytes, done);
    }
  }

  /** Reads when the stream grows, the tenure ends or the wait is over, whichever is first. */
  private final class Poll implements Runnable {
    private final Tenure tenure;
    private final Request request;
    private final Consumer<ReadResult> done;
    private Loop.@Nullable Timer timer;

    Poll(Tenure tenure, Request request, Consumer<ReadResult> done) {
      this.tenure = tenure;
      this.request = request;
      this.done = done;
    }

    void start() {
      timer = node.loop.schedule(Math.min(request.waitNanos, LONGEST_WAIT_NANOS), this);
      tenure.watch(this);
    }

    @Override
    public void run() {
      if (timer != null) {
        timer.cancel();
        timer = null;
        tenure.unwatch(this);
        tenure.read(request.offset, request.maxBytes, done);
      }
    }
  }

  private static ByteBuffer encode(ReadResult result) {
    return switch (result) {
      case Batches(var batches, long start, long end) -> {
        int bytes = batches.stream().mapToInt(batch -> 4 + batch.remaining()).sum();
        var out = ByteBuffer.allocate(17 + bytes).put((byte) 0).putLong(start).putLong(end);
        batches.forEach(batch -> out.putInt(batch.remaining()).put(batch.duplicate()));
        yield out.flip();
      }
      case OutOfRange(long start, long end) ->
          ByteBuffer.allocate(17).put((byte) 1).putLong(start).putLong(end).flip();
      case Unavailable _ -> ByteBuffer.allocate(0);
    };
  }

  private static ReadResult decode(ByteBuffer in) {
    if (!in.hasRemaining()) {
      return new Unavailable();
    }
    if (in.get() != 0) {
      return new OutOfRange(in.getLong(), in.getLong());
    }
    var result = new Batches(new ArrayList<>(), in.getLong(), in.getLong());
    while (in.hasRemaining()) {
      ByteBuffer batch = RaftCodec.sized(in);
      Payload.requireValidBatch(batch);
      result.batches().add(batch);
    }
    return result;
  }
}
