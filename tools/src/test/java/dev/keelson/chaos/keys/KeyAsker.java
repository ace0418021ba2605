package dev.keelson.chaos.keys;

import static dev.keelson.chaos.keys.Parcels.oneIn;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.chaos.ChaosCluster.Reply;
import dev.keelson.chaos.ClientHistory;
import dev.keelson.chaos.HttpCaller;
import dev.keelson.chaos.PartitionAdder;
import dev.keelson.chaos.Promise;
import dev.keelson.chaos.keys.KeyRecord.Certainty;
import dev.keelson.chaos.keys.KeyRecord.Found;
import dev.keelson.chaos.keys.KeyRecord.History;
import dev.keelson.chaos.keys.KeyRecord.Latest;
import dev.keelson.chaos.keys.KeyRecord.Place;
import java.net.URLEncoder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * Asks about keys, and records the answers. Each call goes to another node, with the cursor that
 * the last one gave. Any thread may use it.
 */
record KeyAsker(KeyRecord record, PartitionAdder adder, HttpCaller http, ClientHistory history) {
  private static final int MOST_CALLS = 12;

  /** Returns whether an answer came. */
  boolean askLatest(String key) {
    String path = pathOf("latest", key);
    String cursor = "";
    long askedNanos = history.nanos();
    for (int call = 0; call < MOST_CALLS; call++) {
      Reply reply = get(path, cursor);
      JsonNode body = reply.body();
      if (reply.status() == 200 || isAbsent(reply)) {
        var found = new ArrayList<Found>();
        if (body.has("offset")) {
          found.add(new Found(body.path("timestamp").asLong(), placeOf(body), true, true));
        } else if (body.has("message")) {
          found.add(found(key, body.path("message")));
          body.path("others").forEach(other -> found.add(found(key, other)));
        }
        record.reads.add(
            new Latest(
                key,
                List.copyOf(found),
                isAbsent(reply),
                certaintyOf(body),
                adder.mostPartitions(),
                askedNanos,
                history.nanos()));
        return true;
      } else if (!body.hasNonNull("cursor")) {
        return false;
      }
      cursor = body.path("cursor").asText();
    }
    return false;
  }

  /** Returns whether it was complete. */
  boolean askHistory(String key, long fromMillis, long toMillis, int limit) {
    String query =
        "&limit=%d%s%s"
            .formatted(
                limit,
                fromMillis == 0 ? "" : "&from=" + Instant.ofEpochMilli(fromMillis),
                toMillis == Long.MAX_VALUE ? "" : "&to=" + Instant.ofEpochMilli(toMillis));
    return page(key, query, fromMillis, toMillis, false);
  }

  /** Follows a key from the stream's end, for some calls. */
  boolean follow(String key) {
    return page(key, "&from=end&wait=1", 0, Long.MAX_VALUE, true);
  }

  private boolean page(String key, String query, long fromMillis, long toMillis, boolean follows) {
    String path = pathOf("history", key) + query;
    var found = new ArrayList<Found>();
    String cursor = "";
    long askedNanos = history.nanos();
    long newsNanos = 0;
    long wholeNanos = 0;
    boolean wasRewound = false;
    for (int call = 0; call < MOST_CALLS && (follows || wholeNanos == 0); call++) {
      long callNanos = history.nanos();
      Reply reply = get(path, cursor);
      JsonNode body = reply.body();
      cursor = body.path("cursor").asText(cursor);
      if (follows && newsNanos == 0 && !cursor.isEmpty()) {
        newsNanos = history.nanos();
      }
      body.path("messages").forEach(message -> found.add(found(key, message)));
      wasRewound |= body.path("rewound").asBoolean();
      wholeNanos = body.path("complete").asBoolean() ? callNanos : wholeNanos;
      if (body.has("expired")) {
        history.breach(Promise.NO_FATAL_ERROR, "nothing expires, but " + path + " gives " + reply);
      }
    }
    if (!cursor.isEmpty()) {
      record.reads.add(
          new History(
              key,
              List.copyOf(found),
              fromMillis,
              toMillis,
              newsNanos,
              wholeNanos,
              wasRewound,
              askedNanos,
              history.nanos()));
    }
    return wholeNanos > 0;
  }

  private String pathOf(String call, String key) {
    return "/v1/streams/%s/%s?key=%s%s"
        .formatted(
            record.stream, call, key, !Parcels.mayStray(key) && oneIn(4) ? "&partition=home" : "");
  }

  private Reply get(String path, String cursor) {
    String address = cursor.isEmpty() ? path : path + "&cursor=" + URLEncoder.encode(cursor, UTF_8);
    Reply reply = http.send("GET", address, "");
    if (!List.of(0, 200, 202, 503).contains(reply.status()) && !isAbsent(reply)) {
      history.breach(Promise.NO_FATAL_ERROR, address + " gives " + reply);
    }
    return reply;
  }

  private static Certainty certaintyOf(JsonNode answer) {
    if (answer.path("certain").asBoolean()) {
      return Certainty.CERTAIN;
    }
    return answer.path("ambiguous").asBoolean() ? Certainty.AMBIGUOUS : Certainty.UNCERTAIN;
  }

  private static boolean isAbsent(Reply reply) {
    return reply.status() == 404 && reply.body().path("type").asText().endsWith("no-such-key");
  }

  private static Found found(String key, JsonNode message) {
    long timestamp = message.path("timestamp").asLong();
    JsonNode value = message.path("value");
    boolean isIntact =
        message.path("key").asText().equals(key)
            && (value.isNull() || value.asText().equals(Parcels.value(key, timestamp)));
    return new Found(timestamp, placeOf(message), value.isNull(), isIntact);
  }

  private static Place placeOf(JsonNode message) {
    return new Place(message.path("partition").asInt(), message.path("offset").asLong());
  }
}
