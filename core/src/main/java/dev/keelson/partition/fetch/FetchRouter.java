package dev.keelson.partition.fetch;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Extent;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.PartitionReader;
import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.ReadResult.Batches;
import dev.keelson.partition.ReadResult.OutOfRange;
import dev.keelson.partition.ReadResult.Unavailable;
import dev.keelson.partition.ReplicaManager.Directory;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.LongToIntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.collections.MutableBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Serves long polls for clients that cannot be redirected to the leader, as HTTP's cannot. If
 * another node leads, the request is forwarded to it. Every answer says where the partition ends,
 * so the leader first confirms that it still leads. Each loop has one.
 */
public final class FetchRouter {
  private static final long REPLY_WITHIN_NANOS = Nanos.seconds(10);
  private static final long CONFIRM_WITHIN_NANOS = Nanos.seconds(2);
  private static final long LONGEST_WAIT_NANOS = Nanos.seconds(120);
  private static final int WIRE_VERSION_OF_EXTENT = 8;
  private static final int MAX_REMOTE_BYTES = 1 << 20;
  private static final long ALLOWANCE_BYTES = 4 << 20;
  private static final long ALLOWANCE_NANOS = Nanos.millis(50);

  /** The allowance is renewed this soon for a reader whose link has sent the last replies. */
  private static final long FREE_LINK_NANOS = Nanos.millis(2);

  private static final long FREE_LINK_BYTES = 64 << 10;

  /** {@code evenIfHidden} is for an asker that knows that the partition is. */
  public record Request(
      long partitionId,
      long offset,
      int maxBytes,
      long waitNanos,
      Isolation isolation,
      boolean evenIfHidden) {
    /** The last two fields are left out while they have their usual values. */
    static Request decode(ByteBuffer in) {
      long partitionId = in.getLong();
      long offset = in.getLong();
      int maxBytes = in.getInt();
      long waitNanos = in.getLong();
      var rest = new Decoder(in);
      Isolation isolation =
          in.hasRemaining() ? rest.constant(Isolation.values()) : Isolation.MESSAGES;
      return new Request(
          partitionId,
          offset,
          maxBytes,
          waitNanos,
          isolation,
          rest.rest().hasRemaining() && rest.flag());
    }

    ByteBuffer encode() {
      var out = ByteBuffer.allocate(30).putLong(partitionId).putLong(offset);
      out.putInt(Math.min(maxBytes, MAX_REMOTE_BYTES)).putLong(waitNanos);
      if (evenIfHidden || isolation != Isolation.MESSAGES) {
        out.put(new Encoder().constant(isolation).written());
      }
      return (evenIfHidden ? out.put(new Encoder().flag(true).written()) : out).flip();
    }
  }

  public record Search(long partitionId, long timeMillis) {}

  public record Trim(long partitionId, long offset) {}

  public record ExtentQuestion(long partitionId, boolean evenIfHidden) {
    static ExtentQuestion decode(ByteBuffer in) {
      return new ExtentQuestion(in.getLong(), new Decoder(in).flag());
    }

    ByteBuffer encode() {
      ByteBuffer flag = new Encoder().flag(evenIfHidden).written();
      return ByteBuffer.allocate(Long.BYTES + 1).putLong(partitionId).put(flag).flip();
    }

    /** Release 0.6.0 gives the end of what {@code isolation} shows when it refuses this read. */
    Request asRead(Isolation isolation) {
      return new Request(partitionId, Long.MAX_VALUE, 1, 0, isolation, evenIfHidden);
    }
  }

  private final Loop loop;
  private final LoopLinks links;
  private final Directory directory;
  private final LongToIntFunction localLeaders;
  private final LongFunction<@Nullable LeaderHandle> leaderships;
  private final LongSupplier tickets;
  private long allowedBytes;
  private long allowanceEndsNanos;

  /** {@code localLeaders} gives the node that a partition's replica here follows, or -1. */
  public FetchRouter(
      Loop loop,
      LoopLinks links,
      Directory directory,
      LongToIntFunction localLeaders,
      LongFunction<@Nullable LeaderHandle> leaderships,
      LongSupplier tickets) {
    this.tickets = tickets;
    this.loop = loop;
    this.links = links;
    this.directory = directory;
    this.localLeaders = localLeaders;
    this.leaderships = leaderships;
    links
        .rpc()
        .respond(
            Service.TRIM,
            in -> new Trim(in.getLong(), in.getLong()),
            (_, trim, reply) ->
                trimLocally(trim, isSaved -> reply.accept(new Encoder().flag(isSaved).written())));
    links.rpc().respond(Service.READ, Request::decode, this::answerRead);
    links
        .rpc()
        .respond(
            Service.EXTENT,
            ExtentQuestion::decode,
            (_, question, reply) ->
                findExtentLocally(
                    question, found -> reply.accept(ReadResultCodec.encodeExtent(found))));
    links
        .rpc()
        .respond(
            Service.FIND_BY_TIME,
            in -> new Search(in.getLong(), in.getLong()),
            (_, search, reply) ->
                findLocally(
                    search,
                    offset -> reply.accept(ByteBuffer.allocate(8).putLong(0, offset.orElse(-1)))));
    respondWith(LeaderFact.MILESTONES);
    respondWith(LeaderFact.CLOSED_AT);
  }

  private <T> void respondWith(LeaderFact<T> fact) {
    links
        .rpc()
        .respond(
            fact.service(),
            in -> in.getLong(),
            (_, partitionId, reply) ->
                findFactLocally(
                    fact,
                    partitionId,
                    found ->
                        reply.accept(
                            found == null
                                ? ByteBuffer.allocate(0)
                                : fact.write().apply(found, new Encoder()).written())));
  }

  private void answerRead(int reader, Request request, Consumer<ByteBuffer> reply) {
    if (request.offset == Long.MAX_VALUE) {
      answerEarlierRelease(request, result -> reply.accept(ReadResultCodec.encode(result)));
    } else {
      fetchLocally(
          request, result -> reply.accept(ReadResultCodec.encode(withinAllowance(reader, result))));
    }
  }

  /** See {@link ExtentQuestion#asRead}. */
  private void answerEarlierRelease(Request request, Consumer<ReadResult> done) {
    findExtentLocally(
        new ExtentQuestion(request.partitionId, request.evenIfHidden),
        found -> {
          boolean wantsStable = request.isolation != Isolation.STORED;
          if (found == null || (wantsStable && found.stableOffset().isEmpty())) {
            done.accept(new Unavailable());
          } else {
            long end = wantsStable ? found.stableOffset().getAsLong() : found.endOffset();
            done.accept(new OutOfRange(found.startOffset(), end, found.history()));
          }
        });
  }

  /**
   * Limits the bytes of replies to forwarded reads. One message can end the long polls of very many
   * consumers at once, and each reply is a copy of it. Replies must not pile up in a link either,
   * where they would delay entries and hold memory.
   */
  private ReadResult withinAllowance(int reader, ReadResult result) {
    if (!(result instanceof Batches found) || found.batches().isEmpty()) {
      return result;
    }
    long queuedBytes = links.rpc().queuedBytes(reader);
    long earlyNanos = queuedBytes < FREE_LINK_BYTES ? ALLOWANCE_NANOS - FREE_LINK_NANOS : 0;
    if (loop.nanos() >= allowanceEndsNanos - earlyNanos) {
      allowanceEndsNanos = loop.nanos() + ALLOWANCE_NANOS;
      allowedBytes = ALLOWANCE_BYTES / loop.loops().shards().size();
    }
    if (allowedBytes <= 0 || queuedBytes > ALLOWANCE_BYTES) {
      return new Unavailable();
    }
    allowedBytes -= found.batches().stream().mapToLong(ByteBuffer::remaining).sum();
    return result;
  }

  /**
   * Reads at the partition's leader. {@code isCutOff} is true if this node cannot expect to open a
   * new link.
   */
  public void fetch(Request request, boolean isCutOff, Consumer<ReadResult> done) {
    int leader = nodeToAsk(request.partitionId, isCutOff);
    if (leader == links.self() && isCutOff) {
      done.accept(new Unavailable());
    } else {
      this.<ReadResult>askInTurn(
          request.partitionId,
          List.of(leader),
          (node, reply) -> fetchAt(node, request, reply),
          result -> !(result instanceof Unavailable),
          done);
    }
  }

  private void fetchAt(int leader, Request request, Consumer<ReadResult> done) {
    if (leader == links.self()) {
      fetchLocally(request, done);
      return;
    }

    long timeoutNanos = request.waitNanos + REPLY_WITHIN_NANOS;
    links
        .rpc()
        .call(
            leader,
            Service.READ,
            request.encode(),
            timeoutNanos,
            ReadResultCodec::decode,
            result -> done.accept(result == null ? new Unavailable() : result));
  }

  /** See {@link Partitions#forwardTrim}. */
  public void trim(Trim trim, boolean isCutOff, Consumer<Boolean> done) {
    int leader = nodeToAsk(trim.partitionId, isCutOff);
    if (leader == links.self()) {
      trimLocally(trim, done);
      return;
    }
    links
        .rpc()
        .call(
            leader,
            Service.TRIM,
            ByteBuffer.allocate(16).putLong(trim.partitionId).putLong(trim.offset).flip(),
            REPLY_WITHIN_NANOS,
            in -> new Decoder(in).flag(),
            isSaved -> done.accept(isSaved != null && isSaved));
  }

  private void trimLocally(Trim trim, Consumer<Boolean> done) {
    LeaderHandle leadership = leaderships.apply(trim.partitionId);
    if (leadership == null || trim.offset < 0 || trim.offset > leadership.endOffset()) {
      done.accept(false);
    } else {
      leadership.trimBefore(trim.offset, outcome -> done.accept(outcome instanceof Outcome.Saved));
    }
  }

  /** See {@link Partitions#findByTime}. */
  public void findByTime(Search search, boolean isCutOff, Consumer<OptionalLong> done) {
    int leader = nodeToAsk(search.partitionId, isCutOff);
    if (leader == links.self() && isCutOff) {
      done.accept(OptionalLong.empty());
    } else {
      this.<OptionalLong>askInTurn(
          search.partitionId,
          List.of(leader),
          (node, reply) -> findAt(node, search, reply),
          OptionalLong::isPresent,
          done);
    }
  }

  private void findAt(int leader, Search search, Consumer<OptionalLong> done) {
    if (leader == links.self()) {
      findLocally(search, done);
      return;
    }
    links
        .rpc()
        .call(
            leader,
            Service.FIND_BY_TIME,
            ByteBuffer.allocate(16).putLong(search.partitionId).putLong(search.timeMillis).flip(),
            REPLY_WITHIN_NANOS,
            in -> in.getLong(),
            offset ->
                done.accept(
                    offset == null || offset < 0 ? OptionalLong.empty() : OptionalLong.of(offset)));
  }

  /** See {@link Partitions#findExtent}. */
  public void findExtent(
      ExtentQuestion question, boolean isCutOff, Consumer<@Nullable Extent> done) {
    int leader = nodeToAsk(question.partitionId, isCutOff);
    if (leader == links.self() && isCutOff) {
      done.accept(null);
    } else {
      this.<Optional<Extent>>askInTurn(
          question.partitionId,
          List.of(leader),
          (node, reply) ->
              findExtentAt(node, question, found -> reply.accept(Optional.ofNullable(found))),
          Optional::isPresent,
          found -> done.accept(found.orElse(null)));
    }
  }

  private void findExtentAt(int leader, ExtentQuestion question, Consumer<@Nullable Extent> done) {
    if (leader == links.self()) {
      findExtentLocally(question, done);
    } else if (links.wireVersionWith(leader) < WIRE_VERSION_OF_EXTENT) {
      askEarlierRelease(leader, question, done);
    } else {
      links
          .rpc()
          .call(
              leader,
              Service.EXTENT,
              question.encode(),
              REPLY_WITHIN_NANOS,
              ReadResultCodec::decodeExtent,
              found -> done.accept(found == null ? null : found.orElse(null)));
    }
  }

  private void askEarlierRelease(
      int leader, ExtentQuestion question, Consumer<@Nullable Extent> done) {
    fetchAt(
        leader,
        question.asRead(Isolation.STORED),
        stored -> {
          if (!(stored instanceof OutOfRange(long start, long end, var history))) {
            done.accept(null);
            return;
          }
          fetchAt(
              leader,
              question.asRead(Isolation.COMMITTED),
              committed -> {
                OptionalLong stable =
                    committed instanceof OutOfRange range && range.history().equals(history)
                        ? OptionalLong.of(range.endOffset())
                        : OptionalLong.empty();
                done.accept(new Extent(start, stable, end, history, false));
              });
        });
  }

  /** Whoever asks for the end wants all that follows the question, so it is taken beforehand. */
  private void findExtentLocally(ExtentQuestion question, Consumer<@Nullable Extent> done) {
    PartitionReader reader = readerOf(question.partitionId, question.evenIfHidden);
    if (reader == null) {
      done.accept(null);
      return;
    }
    OptionalLong stable =
        reader.isStableOffsetKnown()
            ? OptionalLong.of(reader.stableOffset())
            : OptionalLong.empty();
    long end = reader.endOffset();
    confirm(
        reader,
        tickets.getAsLong(),
        () ->
            done.accept(
                reader.isOver()
                    ? null
                    : new Extent(
                        reader.startOffset(), stable, end, reader.history(), reader.hasEveryKey())),
        () -> done.accept(null));
  }

  /** Asks the leader, wherever it is. Null if it cannot answer now. */
  public <T> void find(
      LeaderFact<T> fact, long partitionId, boolean isCutOff, Consumer<@Nullable T> done) {
    this.<Optional<T>>askInTurn(
        partitionId,
        List.of(nodeToAsk(partitionId, isCutOff)),
        (node, reply) ->
            findFactAt(node, fact, partitionId, found -> reply.accept(Optional.ofNullable(found))),
        Optional::isPresent,
        found -> done.accept(found.orElse(null)));
  }

  private <T> void findFactAt(
      int leader, LeaderFact<T> fact, long partitionId, Consumer<@Nullable T> done) {
    if (leader == links.self()) {
      findFactLocally(fact, partitionId, done);
      return;
    }
    links
        .rpc()
        .<Optional<T>>call(
            leader,
            fact.service(),
            ByteBuffer.allocate(Long.BYTES).putLong(0, partitionId),
            REPLY_WITHIN_NANOS,
            in ->
                in.hasRemaining()
                    ? Optional.of(fact.read().apply(new Decoder(in)))
                    : Optional.empty(),
            found -> done.accept(found == null ? null : found.orElse(null)));
  }

  private <T> void findFactLocally(
      LeaderFact<T> fact, long partitionId, Consumer<@Nullable T> done) {
    LeaderHandle leadership = leaderships.apply(partitionId);
    if (leadership == null) {
      done.accept(null);
    } else {
      confirm(
          leadership.reader(),
          tickets.getAsLong(),
          () -> fact.lookUp().accept(leadership, done),
          () -> done.accept(null));
    }
  }

  /**
   * Asks the last of {@code asked}. If that has no answer, asks the replicas that gossip calls down
   * but a route reaches. One of them may lead, and its word of that is cut off with it.
   */
  private <T> void askInTurn(
      long partitionId,
      List<Integer> asked,
      BiConsumer<Integer, Consumer<T>> ask,
      Predicate<T> isAnswer,
      Consumer<T> done) {
    ask.accept(
        asked.getLast(),
        reply -> {
          int next = isAnswer.test(reply) ? -1 : hiddenReplica(partitionId, asked);
          if (next < 0) {
            done.accept(reply);
          } else {
            var more = Stream.concat(asked.stream(), Stream.of(next)).toList();
            askInTurn(partitionId, more, ask, isAnswer, done);
          }
        });
  }

  private int hiddenReplica(long partitionId, List<Integer> asked) {
    return directory.replicasOf(partitionId).stream()
        .filter(node -> !asked.contains(node) && !directory.isUp(node))
        .filter(node -> node != links.self() && links.rpc().pathTo(node) != null)
        .findFirst()
        .orElse(-1);
  }

  /** The partition's leader, or this node if no leader is known or within reach. */
  private int nodeToAsk(long partitionId, boolean isCutOff) {
    int leader = localLeaders.applyAsInt(partitionId);
    leader = leader >= 0 ? leader : directory.leaderOf(partitionId);
    return leader < 0 || (isCutOff && !links.isUp(leader)) ? links.self() : leader;
  }

  /** A node that asks for a hidden partition may take it for that of a newer stream of its name. */
  private @Nullable PartitionReader readerOf(long partitionId, boolean evenIfHidden) {
    LeaderHandle leadership = leaderships.apply(partitionId);
    return leadership == null || (!evenIfHidden && directory.isHidden(partitionId))
        ? null
        : leadership.reader();
  }

  private void findLocally(Search search, Consumer<OptionalLong> done) {
    PartitionReader reader = readerOf(search.partitionId, false);
    if (reader == null) {
      done.accept(OptionalLong.empty());
    } else {
      confirm(
          reader,
          tickets.getAsLong(),
          () -> find(reader, search, done),
          () -> done.accept(OptionalLong.empty()));
    }
  }

  private static void find(PartitionReader reader, Search search, Consumer<OptionalLong> done) {
    // The search may not see what is saved while it runs, so the end is taken beforehand.
    long endOffset = reader.endOffset();
    reader.findByTime(
        search.timeMillis,
        result -> {
          if (!(result instanceof Batches found)) {
            done.accept(OptionalLong.empty());
          } else if (found.batches().isEmpty()) {
            done.accept(OptionalLong.of(endOffset));
          } else {
            ByteBuffer batch = found.batches().getFirst();
            long baseOffset = batch.getLong(batch.position());
            done.accept(OptionalLong.of(Math.max(baseOffset, found.startOffset())));
          }
        });
  }

  private static boolean isAtEnd(PartitionReader reader, Request request) {
    return request.offset >= reader.endOffset(request.isolation)
        && request.offset <= reader.endOffset();
  }

  private void fetchLocally(Request request, Consumer<ReadResult> done) {
    PartitionReader reader = readerOf(request.partitionId, request.evenIfHidden);
    if (reader == null) {
      done.accept(new Unavailable());
    } else if (isAtEnd(reader, request) && request.waitNanos > 0) {
      new LongPoll(reader, request, done).start();
    } else {
      read(reader, tickets.getAsLong(), request, done);
    }
  }

  private void read(
      PartitionReader reader, long ticket, Request request, Consumer<ReadResult> done) {
    Consumer<ReadResult> answer =
        request.isolation == Isolation.STORED || reader.isStableOffsetKnown()
            ? done
            : result -> done.accept(withoutEnd(reader, result));
    confirm(
        reader,
        ticket,
        () -> reader.read(request.offset, request.maxBytes, request.isolation, answer),
        () -> done.accept(new Unavailable()));
  }

  /**
   * Serves the messages before a transaction that may have committed. Nobody is told where the
   * partition ends.
   */
  private static ReadResult withoutEnd(PartitionReader reader, ReadResult result) {
    if (!(result instanceof Batches(var batches, long start, _, boolean mayKeep, var history, _))) {
      return result;
    }
    return batches.isEmpty()
        ? new Unavailable()
        : new Batches(batches, start, reader.endOffset(), mayKeep, history, false);
  }

  /** The deadline is on this loop, because the partition's own may be stuck. */
  private void confirm(PartitionReader reader, long ticket, Runnable leads, Runnable otherwise) {
    if (reader.isConfirmedFor(ticket)) {
      leads.run();
      return;
    }
    var ended = new MutableBoolean();
    Consumer<Boolean> end =
        confirmed -> {
          if (!ended.get()) {
            ended.set(true);
            (confirmed ? leads : otherwise).run();
          }
        };
    Loop.Timer deadline = loop.schedule(CONFIRM_WITHIN_NANOS, () -> end.accept(false));
    reader.confirm(
        ticket,
        confirmed -> {
          deadline.cancel();
          end.accept(confirmed);
        });
  }

  /**
   * Reads when the partition grows, the leadership ends or the wait is over, whichever is first.
   */
  private final class LongPoll implements Runnable {
    private final PartitionReader reader;
    private final Request request;
    private final Consumer<ReadResult> done;

    /** The frames that save the awaited message will have confirmed this. */
    private final long ticket = tickets.getAsLong();

    private Loop.@Nullable Timer timer;

    LongPoll(PartitionReader reader, Request request, Consumer<ReadResult> done) {
      this.reader = reader;
      this.request = request;
      this.done = done;
    }

    void start() {
      timer = loop.schedule(Math.min(request.waitNanos, LONGEST_WAIT_NANOS), this::answer);
      reader.watch(this);
      run(); // It may have grown before the watch began.
    }

    @Override
    public void run() {
      if (reader.isOver() || !isAtEnd(reader, request)) {
        answer();
      }
    }

    private void answer() {
      if (timer != null) {
        timer.cancel();
        timer = null;
        reader.unwatch(this);
        read(reader, ticket, request, done);
      }
    }
  }
}
