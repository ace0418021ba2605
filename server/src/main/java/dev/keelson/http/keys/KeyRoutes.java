package dev.keelson.http.keys;

import static org.apache.kafka.common.acl.AclOperation.READ;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.door.ReservationPool.Reservation;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.HttpBudget;
import dev.keelson.http.network.Permission;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Request;
import dev.keelson.http.network.Response;
import dev.keelson.http.network.Route;
import dev.keelson.http.page.KeyPage;
import dev.keelson.http.page.KeyPage.Form;
import dev.keelson.http.routes.TopicLookup;
import dev.keelson.keys.Ending;
import dev.keelson.keys.KeyAnswer;
import dev.keelson.keys.KeyCursor;
import dev.keelson.keys.KeyMessage;
import dev.keelson.keys.KeyReads;
import dev.keelson.keys.Places;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.collections.MutableInteger;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * A key's latest message, and its history. A reader that waits for more searches again and again.
 */
public final class KeyRoutes {
  private static final int MAX_SEARCHES = 512;
  private static final long MAX_WAIT_SECONDS = 60;
  private static final long POLL_NANOS = Nanos.millis(200);

  /** A proxy closes a stream of events that stays silent for long. */
  private static final long MAX_SILENCE_NANOS = Nanos.seconds(5);

  /** A larger answer is rendered on a worker. */
  private static final long QUICK_BYTES = 64 << 10;

  private final Cluster cluster;
  private final KeyReads keys;
  private final HttpBudget pages;
  private final Places places = new Places(MAX_SEARCHES);

  public KeyRoutes(Cluster cluster, KeyReads keys, HttpBudget pages) {
    this.cluster = cluster;
    this.keys = keys;
    this.pages = pages;
  }

  public List<Route> routes() {
    return List.of(
        Route.of("GET /v1/streams/*/latest", KeyRoutes::onSomeKey, this::latest)
            .taking("key", "partition", "cursor")
            .onShards(),
        Route.of("GET /v1/streams/*/history", KeyRoutes::onSomeKey, this::history)
            .taking("key", "partition", "cursor", "from", "to", "limit", "wait")
            .onShards());
  }

  private static Permission onSomeKey(String stream) {
    return new Permission.OnKey(READ, stream, null);
  }

  private void latest(Exchange exchange) {
    var asked = KeyRequest.ofLatest(exchange.request(), exchange.user());
    new Reader(exchange, asked, Form.LATEST, 0).begin();
  }

  private void history(Exchange exchange) {
    Request request = exchange.request();
    var asked = KeyRequest.ofHistory(request, exchange.user());
    if (!request.wantsEvents()) {
      long waitNanos = Nanos.seconds(request.parameter("wait", 0, MAX_WAIT_SECONDS, 0));
      new Reader(exchange, asked, Form.HISTORY, waitNanos).begin();
    } else if (request.parameter("limit") == null && request.parameter("wait") == null) {
      new Reader(exchange, asked, Form.EVENTS, 0).begin();
    } else {
      throw Problem.badRequest("Server-sent events have no end, so they take no limit or wait.");
    }
  }

  private final class Reader {
    private final Exchange exchange;
    private final Loop loop;
    private final String stream;
    private final KeyRequest asked;
    private final Form form;
    private @Nullable KeyCursor cursor;

    /** Until then, an answer that has no news is not sent. */
    private long silentUntilNanos;

    private @Nullable Reservation room;

    Reader(Exchange exchange, KeyRequest asked, Form form, long waitNanos) {
      this.exchange = exchange;
      this.asked = asked;
      this.form = form;
      loop = exchange.loop();
      stream = exchange.request().name();
      cursor = asked.cursor();
      silentUntilNanos = loop.nanos() + waitNanos;
    }

    void begin() {
      exchange.require(
          new Permission.OnKey(READ, stream, Utils.utf8(asked.question().key().array())));
      if (!places.tryTake(exchange.user())) {
        throw Problem.unavailable("This node has too many reads by key. Try another.");
      }
      exchange.whenAnswered(this::end);
      Topic known = cluster.metadata().topic(stream);
      if (known != null && cursor == null && asked.fits(known)) {
        searchWhileConfirming(known);
      } else {
        exchange.requireConfirmation(this::search);
      }
      loop.loops().control().execute(cluster::hastenConfirmation);
    }

    /** Stale metadata could lack the partition that has the latest message. */
    private void searchWhileConfirming(Topic known) {
      var answers = new ArrayList<KeyAnswer>(1);
      var awaited = new MutableInteger(2);
      Runnable join =
          () -> {
            if (awaited.decrementAndGet() > 0) {
              return;
            }
            Topic topic = cluster.metadata().topic(stream);
            if (topic != null
                && topic.id().equals(known.id())
                && topic.spreads().equals(known.spreads())) {
              received(answers.getFirst());
            } else {
              search();
            }
          };
      exchange.requireConfirmation(join);
      searchIn(
          known,
          answer -> {
            answers.add(answer);
            join.run();
          });
    }

    private void search() {
      Topic topic = cluster.metadata().topic(stream);
      if (exchange.isAbandoned()) {
        throw Problem.clientGone();
      } else if (topic == null) {
        throw TopicLookup.noSuchStream(stream);
      } else if (cursor != null && !cursor.isOf(topic)) {
        throw new Problem(
            Problem.Kind.OTHER_STREAM,
            "That cursor is of another stream, or of an earlier one with this name. Begin again.");
      }
      searchIn(topic, this::received);
    }

    private void searchIn(Topic topic, Consumer<KeyAnswer> then) {
      keys.search(
          topic,
          asked.partitionsIn(topic),
          asked.question(),
          cursor,
          answer ->
              exchange.resume(
                  () -> {
                    // The right is to the name, which the stream may have lost during the search.
                    Topic now = cluster.metadata().topic(stream);
                    if (now != null && now.id().equals(topic.id())) {
                      then.accept(answer);
                    } else {
                      exchange.requireConfirmation(this::search);
                    }
                  }));
    }

    private void received(KeyAnswer answer) {
      cursor = answer.cursor();
      if (answer.messages().isEmpty() && !answer.wasRewound() && !answer.missedExpired()) {
        requireReadable(answer);
        if (loop.nanos() < silentUntilNanos) {
          searchOnAfter(answer);
          return;
        }
      }
      if (form == Form.LATEST && answer.ending() == Ending.COMPLETE) {
        requireValue(answer.messages());
      }
      long bytes = KeyPage.roomFor(answer);
      room = pages.tryReserve(bytes);
      if (room == null) {
        throw Problem.unavailable("This node has too many pages unread.");
      } else if (bytes <= QUICK_BYTES) {
        send(answer, KeyPage.render(answer, form));
      } else {
        exchange.offLoop(() -> KeyPage.render(answer, form), text -> send(answer, text));
      }
    }

    private void requireReadable(KeyAnswer answer) {
      if (answer.ending() == Ending.UNREADABLE) {
        throw new Problem(
            Problem.Kind.UNREADABLE_BATCH,
            "Partition %d has a batch that HTTP cannot unpack. Read it with a Kafka client."
                .formatted(answer.troubled()));
      } else if (answer.ending() == Ending.UNAVAILABLE) {
        Problem problem =
            Problem.unavailable(
                "The leader of partition %d cannot be reached, or is too busy."
                    .formatted(answer.troubled()));
        throw cursor == null ? problem : problem.with("cursor", cursor.text());
      }
    }

    private static void requireValue(List<KeyMessage> latest) {
      if (latest.isEmpty()) {
        throw new Problem(Problem.Kind.NO_SUCH_KEY, "No message has that key.");
      }
      KeyMessage message = latest.getFirst();
      if (latest.stream().allMatch(KeyMessage::isTombstone)) {
        throw new Problem(Problem.Kind.NO_SUCH_KEY, "That key has been deleted.")
            .with("partition", message.partition())
            .with("offset", message.offset())
            .with("timestamp", message.timeMillis());
      }
    }

    private void searchOnAfter(KeyAnswer answer) {
      long delayNanos = answer.ending() == Ending.MORE ? 0 : POLL_NANOS;
      loop.schedule(delayNanos, () -> exchange.resume(this::search));
    }

    private void send(KeyAnswer answer, ByteBuf text) {
      exchange.requireStillAllowed();
      exchange
          .session()
          .client()
          .fetched(
              stream,
              answer.messages().size(),
              answer.messages().isEmpty() ? 0 : text.readableBytes());
      Reservation taken = Objects.requireNonNull(room);
      room = null;
      if (form == Form.EVENTS) {
        silentUntilNanos = loop.nanos() + MAX_SILENCE_NANOS;
        exchange.sendEvents(text, taken, () -> searchOnAfter(answer));
      } else {
        boolean isPending = form == Form.LATEST && answer.ending() != Ending.COMPLETE;
        var status = isPending ? HttpResponseStatus.ACCEPTED : HttpResponseStatus.OK;
        exchange.reply(new Response(status, Response.JSON, text), taken);
      }
    }

    private void end() {
      places.leave(exchange.user());
      if (room != null) {
        room.release();
      }
    }
  }
}
