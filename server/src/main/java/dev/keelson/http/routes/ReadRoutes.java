package dev.keelson.http.routes;

import static org.apache.kafka.common.acl.AclOperation.READ;

import dev.keelson.cluster.metadata.Topic;
import dev.keelson.door.ReservationPool.Reservation;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.HttpBudget;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Request;
import dev.keelson.http.network.Response;
import dev.keelson.http.network.Route;
import dev.keelson.http.page.MessagePage;
import dev.keelson.http.page.Position;
import dev.keelson.http.page.RecoveryNotice;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.PerLoop;
import dev.keelson.partition.Extent;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReadHistory;
import dev.keelson.partition.ReadResult;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reading, on any node: one page by long poll, or server-sent events without end. A page's size is
 * known only after its batches have been read. A reader that then finds no memory drops the
 * batches, waits for a reservation of that size, and reads again. A reader runs on its connection's
 * shard.
 */
public final class ReadRoutes {
  private static final String LAST_EVENT = "Last-Event-ID";
  private static final Pattern RELATIVE = Pattern.compile("start|end|-.*|[^T]*T.*");

  /** A shorter page fits in one packet as it is. */
  private static final int MIN_GZIP_BYTES = 1024;

  /** A socket takes so much at once. Slow clients would hold all the memory with full pages. */
  private static final int SHORT_PAGE_BYTES = 16 << 10;

  private static final int MAX_LIMIT = 10_000;
  private static final long DEFAULT_WAIT_SECONDS = 20;
  private static final long MAX_WAIT_SECONDS = 60;
  private static final long RETRY_NANOS = Nanos.millis(50);

  /** A leader refuses a quick reader for a moment whenever it has used its allowance. */
  private static final long FIRST_RETRY_NANOS = Nanos.millis(1);

  private static final long RETRY_TIMEOUT_NANOS = Nanos.seconds(5);

  /** How long a page may look for its first message among gaps, beyond its wait. */
  private static final long SEEK_NANOS = Nanos.seconds(1);

  private static final long MEMORY_WAIT_NANOS = Nanos.seconds(30);
  private static final long NOT_FAILING = Long.MAX_VALUE;

  /** Readers outlive their connections by a little, so the limit on those does not bound them. */
  public static final int MAX_READERS = 20_000;

  /** A node with more memory takes a reader for each so many bytes of its budget for pages. */
  private static final int BUDGET_BYTES_PER_READER = 2048;

  private final Partitions partitions;
  private final TopicLookup topics;
  private final HttpBudget pages;
  private final long maxReaders;
  private final PerLoop<TailWaiters> tailsByLoop;
  private final AtomicInteger readers = new AtomicInteger();

  public ReadRoutes(
      Loop loop,
      Partitions partitions,
      TopicLookup topics,
      HttpBudget pages,
      HttpBudget tailCopies,
      long pagesBytes) {
    this.maxReaders = Math.max(MAX_READERS, pagesBytes / BUDGET_BYTES_PER_READER);
    this.partitions = partitions;
    this.topics = topics;
    this.pages = pages;
    tailsByLoop = loop.loops().each(each -> new TailWaiters(each, partitions, tailCopies));
  }

  public double readersRatio() {
    return (double) readers.get() / maxReaders;
  }

  public List<Route> routes() {
    return List.of(
        Route.of("GET /v1/streams/*/messages", Route.onStream(READ), this::read)
            .taking("partition", "from", "wait", "limit")
            .onShards());
  }

  private void read(Exchange exchange) {
    exchange.whenAnswered(readers::decrementAndGet);
    if (readers.incrementAndGet() > maxReaders) {
      throw Problem.unavailable("This node has too many readers. Try another.");
    }
    Request request = exchange.request();
    if (request.wantsEvents()
        && (request.parameter("limit") != null || request.parameter("wait") != null)) {
      throw Problem.badRequest(
          "Server-sent events have no end, so they take no limit or wait: only partition and from.");
    }
    Position given = givenPosition(request);
    int number = (int) request.parameter("partition", 0, Integer.MAX_VALUE, 0);
    Predicate<Topic> isExpected =
        topic ->
            given == null
                || given.isBare()
                || given.partition() == Position.tagOf(topic, topic.partitionId(number));
    topics.find(
        exchange,
        isExpected,
        topic -> {
          var reader = new Reader(exchange, topic);
          if (!isExpected.test(topic)) {
            throw new Problem(
                Problem.Kind.OTHER_STREAM,
                "That position is of another partition, or of an earlier stream with this name."
                    + " Read this one from=start.");
          }
          reader.mayBeOtherStream =
              given != null
                  && given.isBare()
                  && given.offset() > 0
                  && topics.mayHaveHadNamesake(topic);
          reader.begin(given);
        });
  }

  private static boolean resumesEvents(Request request) {
    return request.wantsEvents() && request.header(LAST_EVENT) != null;
  }

  /** Null if the request names a relative place, such as the start or a time. */
  private static @Nullable Position givenPosition(Request request) {
    boolean resumes = resumesEvents(request);
    String what = resumes ? LAST_EVENT : "from";
    String text = resumes ? request.header(what) : request.parameter(what);
    if (text != null && text.contains(".") && !text.contains("T")) {
      return Position.parse(what, text);
    } else if (text != null && resumes) {
      return Position.bare(Request.number(what, text, -1, Long.MAX_VALUE - 1) + 1);
    }
    return text == null || RELATIVE.matcher(text).matches()
        ? null
        : Position.bare(Request.number(what, text, 0, Long.MAX_VALUE));
  }

  private final class Reader {
    private final Exchange exchange;
    private final Loop loop;
    private final TailWaiters tails = tailsByLoop.get();
    private final long partitionId;
    private final long partitionTag;
    private final boolean events;
    private final int limit;
    private final long waitUntilNanos;
    private Position position = Position.bare(0);

    /** Whether the position has been held against a history, or has none behind it. */
    private boolean isChecked;

    private @Nullable RecoveryNotice notice;
    private boolean mayBeOtherStream;
    private long failingSinceNanos = NOT_FAILING;
    private Loop.Timer waitTimer = () -> {};
    private final TailWaiters.Waiter waiter = this::woken;

    // The state of the page that is being prepared.
    private @Nullable Reservation room;
    private Loop.@Nullable Timer queuedWait;
    private TailWaiters.@Nullable SharedRead tail;
    private int maxReadBytes = TailWaiters.READ_BYTES;

    /** The memory that a failed attempt to render this page showed it to need, or else 0. */
    private long renderBytes;

    /**
     * Whether the client asked for a relative position, such as the start, rather than an exact
     * offset. If retention deletes that offset meanwhile, the read moves up instead of failing.
     */
    private boolean approximate;

    /** Until a message has been sent, those with an earlier timestamp are passed over. */
    private long notBeforeMillis = Long.MIN_VALUE;

    Reader(Exchange exchange, Topic topic) {
      Request request = exchange.request();
      this.exchange = exchange;
      loop = exchange.loop();
      partitionId = topics.partitionOf(topic, request);
      partitionTag = Position.tagOf(topic, partitionId);
      events = request.wantsEvents();
      limit = (int) request.parameter("limit", 1, MAX_LIMIT, MAX_LIMIT);
      long waitSeconds = request.parameter("wait", 0, MAX_WAIT_SECONDS, DEFAULT_WAIT_SECONDS);
      waitUntilNanos = loop.nanos() + Nanos.seconds(waitSeconds);
    }

    void begin(@Nullable Position given) {
      exchange.whenAnswered(this::end);
      exchange.whenAbandoned(this::stopWaiting);
      String from = exchange.request().parameter("from");
      isChecked = given == null;
      if (given != null) {
        position = given;
        read();
      } else if (from == null || from.equals("start")) {
        approximate = true;
        read();
      } else if (from.equals("end")) {
        beginBeforeEnd(0);
      } else if (from.contains("T")) {
        notBeforeMillis = Request.time("from", from);
        beginAtTime();
      } else {
        beginBeforeEnd(-Request.number("from", from, -Long.MAX_VALUE, -1));
      }
    }

    private void beginBeforeEnd(long messages) {
      findEnd(
          (extent, stable) -> {
            position =
                positionIn(extent.history(), Math.max(extent.startOffset(), stable - messages));
            approximate = true;
            read();
          },
          () -> beginBeforeEnd(messages));
    }

    /** These readers get no further than the stable offset, so that is their end. */
    private void findEnd(ObjLongConsumer<Extent> then, Runnable again) {
      beforeAsking();
      partitions.findExtent(
          partitionId,
          extent ->
              exchange.attempt(
                  () -> {
                    checkStillWanted();
                    if (extent == null || extent.stableOffset().isEmpty()) {
                      retry(again);
                    } else {
                      then.accept(extent, extent.stableOffset().getAsLong());
                    }
                  }));
    }

    private void beginAtTime() {
      checkStillWanted();
      partitions.findByTime(
          partitionId, notBeforeMillis, found -> exchange.attempt(() -> beginAt(found)));
    }

    private void beginAt(OptionalLong found) {
      if (found.isEmpty()) {
        retry(this::beginAtTime);
        return;
      }
      position = Position.bare(found.getAsLong());
      approximate = true;
      read();
    }

    private void read() {
      beforeAsking();
      partitions.read(
          partitionId,
          position.offset(),
          maxReadBytes,
          0,
          result ->
              exchange.attempt(
                  () -> {
                    checkStillWanted();
                    received(result);
                  }));
    }

    private void beforeAsking() {
      checkStillWanted();
      if (room != null) {
        // The partition's disk or leader may be stalled, and readers of other partitions need the
        // memory.
        room.markStalled(this::releaseRoom);
      }
    }

    private void awaitMore() {
      checkStillWanted();
      if (!events) {
        Runnable giveUp =
            () -> {
              if (tails.cancel(partitionId, position.offset(), waiter)) {
                exchange.attempt(this::read);
              }
            };
        waitTimer = loop.schedule(waitUntilNanos - loop.nanos(), giveUp);
      }
      tails.await(partitionId, position.offset(), waiter);
    }

    private void woken(TailWaiters.SharedRead shared) {
      waitTimer.cancel();
      tail = shared;
      exchange.attempt(
          () -> {
            checkStillWanted();
            if (!(shared.result() instanceof ReadResult.Batches copy) || lacksEnd(copy)) {
              leaveTail();
              retry(this::read);
            } else if (holdsIn(copy)
                && !keepsPolling(copy)
                && reserveFor(copy, () -> render(copy))) {
              render(copy);
            }
          });
    }

    private void received(ReadResult result) {
      switch (result) {
        case ReadResult.Batches found when lacksEnd(found) -> retry(this::read);
        case ReadResult.Batches found -> {
          if (holdsIn(found) && !keepsPolling(found) && reserveFor(found, this::read)) {
            render(TailWaiters.copyOf(found));
          }
        }
        case ReadResult.Unavailable _ -> retry(this::read);
        case ReadResult.OutOfRange(long start, long end, var history) -> {
          if (holdsIn(history, start, end)) {
            outOfRange(start);
          }
        }
      }
    }

    /** A page says where the partition ends, and events do not. */
    private boolean lacksEnd(ReadResult.Batches found) {
      return !events && !found.isEndKnown();
    }

    private void outOfRange(long start) {
      long offset = position.offset();
      if (approximate && offset < start) {
        position = position.at(start);
        read();
        return;
      }
      findEnd(
          (extent, stable) -> {
            throw new Problem(
                    Problem.Kind.OUT_OF_RANGE,
                    "There is no offset %d. Read from %d to %d."
                        .formatted(offset, extent.startOffset(), stable))
                .with("startOffset", extent.startOffset())
                .with("endOffset", stable);
          },
          this::read);
    }

    private boolean holdsIn(ReadResult.Batches found) {
      return holdsIn(found.history(), found.startOffset(), found.endOffset());
    }

    /** Moves the position into the history of a read. If that read is of no use, begins another. */
    private boolean holdsIn(ReadHistory history, long start, long end) {
      if (history.equals(ReadHistory.UNTOLD) && !position.isBare()) {
        leaveTail();
        retry(this::read); // The leader has yet to hear that the feature level was raised.
        return false;
      }
      long offset = position.offset();
      RecoveryNotice news =
          isChecked && position.isBare()
              ? null
              : RecoveryNotice.of(position, resumesEvents(exchange.request()), history, start, end);
      isChecked = true;
      notice = news == null ? notice : news;
      position = positionIn(history, news != null && news.rewound() ? news.safeOffset() : offset);
      if (position.offset() == offset) {
        return true;
      }
      leaveTail();
      read();
      return false;
    }

    private Position positionIn(ReadHistory history, long offset) {
      return new Position(offset, partitionTag, history.epoch(), history.id());
    }

    /**
     * If a long poll has found nothing and has time left, makes it wait for more and returns true.
     */
    private boolean keepsPolling(ReadResult.Batches found) {
      if (events || TailWaiters.sizeOf(found) > 0 || loop.nanos() >= waitUntilNanos) {
        return false;
      }
      failingSinceNanos = NOT_FAILING;
      leaveTail();
      releaseRoom();
      awaitMore();
      return true;
    }

    /**
     * Reserves memory for the batches and their page. Returns false if there is none yet, in which
     * case {@code later} runs once there is.
     */
    private boolean reserveFor(ReadResult.Batches found, Runnable later) {
      int foundBytes = TailWaiters.sizeOf(found);
      long bytes = foundBytes + Math.max(renderBytes, MessagePage.usualRoomFor(foundBytes));
      if (room == null || room.bytes() < bytes) {
        releaseRoom();
        room = pages.tryReserve(bytes);
      }
      if (room != null) {
        room.markInUse();
        return true;
      }
      // A second read must not bring more than is being reserved.
      maxReadBytes = Math.clamp(foundBytes, 1, TailWaiters.READ_BYTES);
      queuedWait =
          pages.await(
              exchange.user(),
              bytes,
              granted -> {
                room = granted;
                queuedWait = null;
                waitTimer.cancel();
                failingSinceNanos = NOT_FAILING;
                exchange.attempt(later);
              });
      waitTimer =
          loop.schedule(
              MEMORY_WAIT_NANOS,
              () -> exchange.fail(Problem.unavailable("This node has too many pages unread.")));
      return false;
    }

    private void render(ReadResult.Batches copy) {
      TailWaiters.SharedRead shared = tail;
      leaveTail();
      var told = new MessagePage.Notices(notice, mayBeOtherStream);
      int fullBytes =
          pages.isCrowdedBeside(Objects.requireNonNull(room))
              ? SHORT_PAGE_BYTES
              : MessagePage.FULL_BYTES;
      var wanted =
          new MessagePage.Wanted(position, told, notBeforeMillis, limit, fullBytes, events);
      long roomBytes = Objects.requireNonNull(room).bytes() - TailWaiters.sizeOf(copy);
      MessagePage ready = shared == null ? null : shared.pageFor(wanted);
      Supplier<MessagePage> work =
          () -> ready != null ? ready : MessagePage.of(copy, wanted, roomBytes);
      Consumer<MessagePage> then =
          page -> {
            if (page.neededBytes() <= roomBytes) {
              if (shared != null) {
                shared.offer(wanted, page);
              }
              Objects.requireNonNull(room).shrinkTo(page.heldBytes());
              long endOffset = copy.endOffset();
              exchange.ifStillAllowed(() -> send(page, endOffset));
              return;
            }
            // A compressed batch can grow a thousandfold.
            checkStillWanted();
            renderBytes = page.neededBytes();
            if (reserveFor(copy, this::read)) {
              render(copy);
            }
          };
      if (ready != null || MessagePage.isQuickToRender(copy)) {
        // In a task of its own, since a stream of events would otherwise keep the loop.
        loop.execute(() -> exchange.attempt(() -> then.accept(work.get())));
      } else {
        exchange.offLoop(work, then);
      }
    }

    private void send(MessagePage page, long endOffset) {
      exchange
          .session()
          .client()
          .fetched(
              exchange.request().name(),
              page.messages(),
              page.isEmpty() ? 0 : page.text().readableBytes());
      if (!events) {
        replyOrSeekOn(page);
        return;
      }
      Reservation pageRoom = takeRoom();
      position = position.at(page.nextOffset());
      notice = null;
      mayBeOtherStream = false;
      approximate = false;
      notBeforeMillis = page.isEmpty() ? notBeforeMillis : Long.MIN_VALUE;
      failingSinceNanos = NOT_FAILING;
      maxReadBytes = TailWaiters.READ_BYTES;
      renderBytes = 0;
      exchange.sendEvents(
          page.text(), pageRoom, page.nextOffset() < endOffset ? this::read : this::awaitMore);
    }

    /**
     * Reads on past offsets that have no message. A search by time never gives that up, since the
     * client's next request would name an offset, and no longer the time that it wants.
     */
    private void replyOrSeekOn(MessagePage page) {
      if (page.isEmpty()
          && page.nextOffset() > position.offset()
          && (notBeforeMillis != Long.MIN_VALUE || loop.nanos() < waitUntilNanos + SEEK_NANOS)) {
        position = position.at(page.nextOffset());
        failingSinceNanos = NOT_FAILING;
        read();
      } else {
        reply(page.text());
      }
    }

    private void reply(ByteBuf json) {
      if (json.readableBytes() >= MIN_GZIP_BYTES && exchange.request().acceptsGzip()) {
        exchange.offLoop(
            () -> Response.gzippedJson(json),
            packed -> exchange.ifStillAllowed(() -> exchange.reply(packed, takeRoom())));
      } else {
        exchange.reply(new Response(HttpResponseStatus.OK, Response.JSON, json), takeRoom());
      }
    }

    private Reservation takeRoom() {
      Reservation taken = Objects.requireNonNull(room);
      room = null;
      return taken;
    }

    /**
     * Ends a reader whose client has gone, if it is waiting for memory or for new messages. Any
     * other wait ends soon, and the reader then finds the client gone.
     */
    private void stopWaiting() {
      if (queuedWait != null || tails.cancel(partitionId, position.offset(), waiter)) {
        throw Problem.clientGone();
      }
    }

    private void end() {
      readers.decrementAndGet();
      waitTimer.cancel();
      if (queuedWait != null) {
        queuedWait.cancel();
      }
      leaveTail();
      releaseRoom();
    }

    private void leaveTail() {
      if (tail != null) {
        tail.leave();
        tail = null;
      }
    }

    private void releaseRoom() {
      if (room != null) {
        room.release();
        room = null;
      }
    }

    private void retry(Runnable step) {
      if (partitions.isCutOff()) {
        throw Problem.unavailable("This node can reach too few of its peers. Try another.");
      }
      failingSinceNanos = Math.min(failingSinceNanos, loop.nanos());
      if (loop.nanos() - failingSinceNanos > RETRY_TIMEOUT_NANOS) {
        throw Problem.unavailable("The partition's leader cannot be reached, or is too busy.");
      }
      // The delay is random, so that readers that failed together do not all retry together.
      long meanNanos = Math.clamp(loop.nanos() - failingSinceNanos, FIRST_RETRY_NANOS, RETRY_NANOS);
      loop.schedule(loop.random().nextLong(2 * meanNanos), () -> exchange.attempt(step));
    }

    private void checkStillWanted() {
      if (exchange.isAbandoned()) {
        throw Problem.clientGone();
      }
      if (!topics.hasName(partitionId, exchange.request().name())) {
        throw TopicLookup.noSuchStream(exchange.request().name());
      }
    }
  }
}
