package dev.keelson.http;

import static org.apache.kafka.common.acl.AclOperation.READ;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.stream.ReadResult;
import dev.keelson.stream.Streams;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/** Reading, on any node: a page by long poll, or server-sent events without end. */
final class ReadRoutes {
  private static final int MAX_LIMIT = 10_000;
  private static final long DEFAULT_WAIT_SECONDS = 20;
  private static final long MAX_WAIT_SECONDS = 60;
  private static final long RETRY_NANOS = Nanos.millis(50);
  private static final long PATIENCE_NANOS = Nanos.seconds(5);
  private static final long NOT_FAILING = Long.MAX_VALUE;

  /** Readers outlive their connections by a little, so the limit on those does not bound them. */
  private static final int MAX_READERS = 20_000;

  private record Rendered(byte[] bytes, long nextOffset, long endOffset) {}

  private final Loop loop;
  private final Streams streams;
  private final Catalog catalog;
  private final Budget answers;
  private final Turnstile room;
  private final Tails tails;
  private int readers;

  ReadRoutes(Loop loop, Streams streams, Catalog catalog, Budget answers, long maxTailBytes) {
    this.loop = loop;
    this.streams = streams;
    this.catalog = catalog;
    this.answers = answers;
    room = new Turnstile(loop, () -> !answers.hasRoomForAnything());
    tails = new Tails(streams, room, maxTailBytes);
  }

  List<Route> routes() {
    return List.of(Route.of("GET /v1/streams/*/messages", Route.onStream(READ), this::read));
  }

  private void read(Exchange exchange) {
    if (readers >= MAX_READERS) {
      throw Problem.unavailable("This node has too many readers. Try another.");
    }
    readers++;
    exchange.whenAnswered(() -> readers--);
    catalog.find(
        exchange,
        topic -> new Reader(exchange, catalog.streamOf(topic, exchange.request())).begin());
  }

  private final class Reader {
    private final Exchange exchange;
    private final long stream;
    private final boolean events;
    private final int limit;
    private final long waitUntilNanos;
    private long offset;
    private long failingSinceNanos = NOT_FAILING;
    private Loop.Timer waitTimer = () -> {};

    /** Whether the client asked for a place in the stream, rather than for this very offset. */
    private boolean approximate;

    Reader(Exchange exchange, long stream) {
      Request request = exchange.request();
      this.exchange = exchange;
      this.stream = stream;
      events = request.headers().getAll("Accept").toString().contains("text/event-stream");
      limit = (int) request.parameter("limit", 1, MAX_LIMIT, MAX_LIMIT);
      long waitSeconds = request.parameter("wait", 0, MAX_WAIT_SECONDS, DEFAULT_WAIT_SECONDS);
      waitUntilNanos = loop.nanos() + Nanos.seconds(waitSeconds);
    }

    void begin() {
      String lastEvent = exchange.request().header("Last-Event-ID");
      String from = exchange.request().parameter("from");
      if (events && lastEvent != null) {
        offset = Request.number("Last-Event-ID", lastEvent, -1, Long.MAX_VALUE - 1) + 1;
        read();
      } else if (from == null || from.equals("start")) {
        approximate = true;
        read();
      } else if (from.equals("end")) {
        beginBeforeEnd(0);
      } else if (from.startsWith("-")) {
        beginBeforeEnd(-Request.number("from", from, -Long.MAX_VALUE, -1));
      } else {
        offset = Request.number("from", from, 0, Long.MAX_VALUE);
        read();
      }
    }

    /** No stream has this offset, and the refusal says which it does have. */
    private void beginBeforeEnd(long messages) {
      ask(
          Long.MAX_VALUE,
          result -> {
            if (result instanceof ReadResult.OutOfRange(long start, long end)) {
              offset = Math.max(start, end - messages);
              approximate = true;
              read();
            } else {
              retry(() -> beginBeforeEnd(messages));
            }
          });
    }

    private void read() {
      ask(offset, this::received);
    }

    private void ask(long at, Consumer<ReadResult> then) {
      Runnable step =
          () -> {
            checkStillWanted();
            streams.read(stream, at, Tails.READ_BYTES, 0, attempting(then));
          };
      room.pass(() -> exchange.attempt(step));
    }

    private void awaitMore() {
      checkStillWanted();
      Consumer<ReadResult> waiter = attempting(this::woken);
      if (!events) {
        Runnable giveUp =
            () -> {
              if (tails.cancel(stream, offset, waiter)) {
                read();
              }
            };
        waitTimer = loop.schedule(waitUntilNanos - loop.nanos(), giveUp);
      }
      tails.await(stream, offset, waiter);
    }

    private void woken(ReadResult result) {
      waitTimer.cancel();
      if (result instanceof ReadResult.Batches copy) {
        serve(copy);
      } else {
        retry(this::read);
      }
    }

    private void received(ReadResult result) {
      switch (result) {
        case ReadResult.Batches found when answers.hasRoomFor(Tails.sizeOf(found), 0) ->
            serve(Tails.copyOf(found));
        case ReadResult.Batches _, ReadResult.Unavailable _ -> retry(this::read);
        case ReadResult.OutOfRange(long start, long _) when approximate && offset < start -> {
          offset = start;
          read();
        }
        case ReadResult.OutOfRange(long start, long end) ->
            throw new Problem(
                    Problem.Kind.OUT_OF_RANGE,
                    "There is no offset %d. Read from %d to %d.".formatted(offset, start, end))
                .with("startOffset", start)
                .with("endOffset", end);
      }
    }

    private void serve(ReadResult.Batches copy) {
      ByteBuffer batches = copy.batches().getFirst().duplicate();
      int bytes = batches.remaining();
      if (!events && bytes == 0 && loop.nanos() < waitUntilNanos) {
        failingSinceNanos = NOT_FAILING;
        awaitMore();
        return;
      }
      long from = offset;
      answers.take(bytes);
      exchange.offLoop(
          () -> render(Page.of(batches, from, limit), copy.startOffset(), copy.endOffset()),
          () -> answers.giveBack(bytes),
          page -> exchange.ifStillAllowed(() -> send(page)));
    }

    private Rendered render(Page page, long startOffset, long endOffset) {
      byte[] bytes = events ? page.asEvents() : page.asJson(startOffset, endOffset);
      return new Rendered(bytes, page.nextOffset(), endOffset);
    }

    /** Only now is the page's size known: a compressed batch can grow a thousandfold. */
    private void send(Rendered page) {
      if (!answers.hasRoomFor(page.bytes().length, 0)) {
        retry(this::read);
      } else if (events) {
        offset = page.nextOffset();
        approximate = false;
        failingSinceNanos = NOT_FAILING;
        exchange.sendEvents(page.bytes(), offset < page.endOffset() ? this::read : this::awaitMore);
      } else {
        exchange.reply(new Response(HttpResponseStatus.OK, Response.JSON, page.bytes()));
      }
    }

    private void retry(Runnable step) {
      if (streams.isCutOff()) {
        throw Problem.unavailable("This node can reach none of its peers. Try another.");
      }
      failingSinceNanos = Math.min(failingSinceNanos, loop.nanos());
      if (loop.nanos() - failingSinceNanos > PATIENCE_NANOS) {
        throw Problem.unavailable("The stream's leader cannot be reached, or is too busy.");
      }
      // At random, or a crowd that failed together would come back together.
      loop.schedule(loop.random().nextLong(2 * RETRY_NANOS), () -> exchange.attempt(step));
    }

    private void checkStillWanted() {
      if (exchange.isAbandoned()) {
        throw Problem.unavailable("The client has gone.");
      }
      if (!catalog.exists(stream)) {
        throw Catalog.noSuchStream(exchange.request().name());
      }
    }

    private Consumer<ReadResult> attempting(Consumer<ReadResult> step) {
      return result -> exchange.attempt(() -> step.accept(result));
    }
  }
}
