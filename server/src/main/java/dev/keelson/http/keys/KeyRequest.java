package dev.keelson.http.keys;

import dev.keelson.cluster.metadata.Topic;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Request;
import dev.keelson.keys.KeyCursor;
import dev.keelson.keys.KeyQuestion;
import dev.keelson.keys.KeyReads;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a read by key.
 *
 * @param partition a number, {@link #ALL} or {@link #HOMES}
 */
record KeyRequest(KeyQuestion question, long partition, @Nullable KeyCursor cursor) {
  private static final long ALL = -1;
  private static final long HOMES = -2;
  private static final int MAX_LIMIT = 10_000;

  static KeyRequest ofLatest(Request request, String user) {
    return of(request, KeyQuestion.latest(user, keyOf(request)));
  }

  static KeyRequest ofHistory(Request request, String user) {
    String from = request.parameter("from");
    String to = request.parameter("to");
    boolean isNews = "end".equals(from);
    long fromMillis =
        from == null || isNews || from.equals("start")
            ? Long.MIN_VALUE
            : Request.time("from", from);
    long toMillis = to == null ? Long.MAX_VALUE : Request.time("to", to);
    if (toMillis < fromMillis) {
      throw Problem.badRequest("to is before from.");
    }
    return of(
        request,
        new KeyQuestion(
            user,
            ByteBuffer.wrap(keyOf(request)),
            isNews ? KeyQuestion.Kind.NEWS : KeyQuestion.Kind.HISTORY,
            fromMillis,
            toMillis,
            (int) request.parameter("limit", 1, MAX_LIMIT, MAX_LIMIT)));
  }

  private static KeyRequest of(Request request, KeyQuestion question) {
    long partition =
        "home".equals(request.parameter("partition"))
            ? HOMES
            : request.parameter("partition", 0, Integer.MAX_VALUE, ALL);
    return new KeyRequest(question, partition, cursorOf(request, question));
  }

  private static byte[] keyOf(Request request) {
    byte[] key = request.binaryParameter("key");
    if (key == null) {
      throw Problem.badRequest("Say which key, as in ?key=parcel-7.");
    }
    return key;
  }

  /** A browser that reconnects repeats its first address, so the header comes first. */
  private static @Nullable KeyCursor cursorOf(Request request, KeyQuestion question) {
    String header = request.header(request.wantsEvents() ? "Last-Event-ID" : "Keelson-Cursor");
    String text = header != null ? header : request.parameter("cursor");
    KeyCursor cursor;
    try {
      cursor = text == null ? null : KeyCursor.parse(text);
    } catch (RuntimeException _) {
      throw Problem.badRequest("The cursor is malformed. Give it just as you got it.");
    }
    if (cursor != null && !cursor.isFor(question)) {
      throw Problem.badRequest("That cursor is of another key, or of another call.");
    }
    return cursor;
  }

  /** If not, {@link #partitionsIn} refuses the request. */
  boolean fits(Topic topic) {
    return partition == ALL
        ? topic.partitions() <= KeyReads.MAX_PARTITIONS
        : partition < topic.partitions();
  }

  List<Integer> partitionsIn(Topic topic) {
    if (partition == HOMES) {
      return KeyReads.homesOf(topic, question.key().array());
    } else if (partition >= topic.partitions()) {
      throw Problem.badRequest(
          "%s has no partition %d. Its last is %d."
              .formatted(topic.name(), partition, topic.partitions() - 1));
    } else if (partition != ALL) {
      return List.of((int) partition);
    } else if (!fits(topic)) {
      throw Problem.badRequest(
          "%s has %d partitions, and one search covers at most %d. Name one, or give partition=home"
                  .formatted(topic.name(), topic.partitions(), KeyReads.MAX_PARTITIONS)
              + " if the keys were placed by HTTP, MQTT or Kafka's Java client.");
    }
    return IntStream.range(0, topic.partitions()).boxed().toList();
  }
}
