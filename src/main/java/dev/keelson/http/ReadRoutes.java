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
  private static final int READ_BYTES = 256 << 10;
  private static final int MAX_LIMIT = 10_000;
  private static final int MAX_READS = 20_000;
  private static final long DEFAULT_WAIT_SECONDS = 20;
  private static final long MAX_WAIT_SECONDS = 60;

  /** A wait is cut into these, so that one whose client has gone does not outlive it by much. */
  private static final long SLICE_NANOS = Nanos.seconds(10);

  private static final long RETRY_NANOS = Nanos.millis(50);
  private static final long PATIENCE_NANOS = Nanos.seconds(5);

  private final Loop loop;
  private final Streams streams;
  private final Catalog catalog;
  private final Budget answers;
  private int reads;

  ReadRoutes(Loop loop, Streams streams, Catalog catalog, Budget answers) {
    this.loop = loop;
    this.streams = streams;
    this.catalog = catalog;
    this.answers = answers;
  }

  List<Route> routes() {
    return List.of(Route.of("GET /v1/streams/*/messages", Route.onStream(READ), this::read));
  }

  private void read(Exchange exchange) {
    catalog.find(
        exchange,
        topic -> new Reader(exchange, Catalog.streamOf(topic, exchange.request())).begin());
  }

  private final class Reader {
    private final Exchange exchange;
    private final long stream;
    private final boolean events;
    private final int limit;
    private final long waitUntilNanos;
    private long offset;
    private boolean heardFrom;
    private long patientUntilNanos = loop.nanos() + PATIENCE_NANOS;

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
          0,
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

    /** The first read of an event stream does not wait, so that its head goes out at once. */
    private void read() {
      long wanted = events ? (heardFrom ? SLICE_NANOS : 0) : waitUntilNanos - loop.nanos();
      ask(offset, Math.clamp(wanted, 0, SLICE_NANOS), this::received);
    }

    private void ask(long at, long waitNanos, Consumer<ReadResult> then) {
      if (exchange.isAbandoned()) {
        exchange.fail(Problem.unavailable("The client has gone."));
      } else if (!catalog.exists(stream)) {
        exchange.fail(Catalog.noSuchStream(exchange.request().name()));
      } else if (reads >= MAX_READS || answers.isSpent()) {
        then.accept(new ReadResult.Unavailable());
      } else {
        reads++;
        streams.read(
            stream,
            at,
            READ_BYTES,
            waitNanos,
            result -> {
              reads--;
              exchange.attempt(() -> then.accept(result));
            });
      }
    }

    private void received(ReadResult result) {
      switch (result) {
        case ReadResult.Batches found -> received(found);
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
        case ReadResult.Unavailable() -> retry(this::read);
      }
    }

    private void received(ReadResult.Batches found) {
      patientUntilNanos = loop.nanos() + SLICE_NANOS + PATIENCE_NANOS;
      if (!events && found.batches().isEmpty() && loop.nanos() < waitUntilNanos) {
        loop.schedule(0, this::read);
        return;
      }
      if (answers.isSpent()) {
        retry(this::read);
        return;
      }
      ByteBuffer copy = join(found.batches());
      long from = offset;
      answers.take(copy.capacity());
      exchange.offLoop(
          () -> render(Page.of(copy, from, limit), found.startOffset(), found.endOffset()),
          () -> answers.giveBack(copy.capacity()),
          page -> exchange.ifStillAllowed(() -> send(page)));
    }

    private Rendered render(Page page, long startOffset, long endOffset) {
      byte[] bytes = events ? page.asEvents() : page.asJson(startOffset, endOffset);
      return new Rendered(ByteBuffer.wrap(bytes), page.nextOffset());
    }

    private void send(Rendered page) {
      if (events) {
        offset = page.nextOffset();
        approximate = false;
        heardFrom = true;
        exchange.sendEvents(page.bytes().array(), this::read);
      } else {
        exchange.reply(new Response(HttpResponseStatus.OK, Response.JSON, page.bytes().array()));
      }
    }

    private void retry(Runnable step) {
      if (loop.nanos() < patientUntilNanos) {
        loop.schedule(RETRY_NANOS, () -> exchange.attempt(step));
      } else {
        exchange.fail(
            Problem.unavailable(
                "The stream has no leader that this node can reach, or the node has too many"
                    + " readers."));
      }
    }
  }

  private record Rendered(ByteBuffer bytes, long nextOffset) {}

  private static ByteBuffer join(List<ByteBuffer> batches) {
    var joined = ByteBuffer.allocate(batches.stream().mapToInt(ByteBuffer::remaining).sum());
    batches.forEach(batch -> joined.put(batch.duplicate()));
    return joined.flip();
  }
}
