package dev.keelson.chaos;

import dev.keelson.chaos.StreamRecord.Answer;
import dev.keelson.chaos.StreamRecord.Log;
import dev.keelson.chaos.StreamRecord.Publish;
import dev.keelson.chaos.StreamRecord.Query;
import dev.keelson.chaos.StreamRecord.Read;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Consumer;

/** Wrongs to plant in a sound record, whose first partition has two messages and a commit. */
final class MessageWrongs {
  static final Map<String, Consumer<StreamRecord>> ALL =
      Map.of(
          "a lost message", stream -> log(stream).remove(firstSaved(stream).offset()),
          "a garbled message", stream -> append(stream, ChaosMessage.GARBLED),
          "a message stored twice", stream -> append(stream, firstSaved(stream).message()),
          "a refused message that is stored", MessageWrongs::storeRefused,
          "a message that overtook a saved one", MessageWrongs::sendFirstLast,
          "a skipped message", stream -> read(stream, 0, 1, log(stream).getOrDefault(1L, 0L)),
          "another message at an offset", stream -> read(stream, 0, 0, ChaosMessage.GARBLED),
          "a stale end offset", stream -> stream.endOffsets.add(lateZero()),
          "a stale committed offset", stream -> stream.committedOffsets.add(lateZero()));

  private static final long LATE_NANOS = Long.MAX_VALUE - 1;

  private MessageWrongs() {}

  private static void storeRefused(StreamRecord stream) {
    stream.publishes.add(new Publish(0, 0, "", 0, 1, Answer.REFUSED, StreamRecord.NO_OFFSET));
    append(stream, 0);
  }

  private static void sendFirstLast(StreamRecord stream) {
    Publish first = firstSaved(stream);
    stream.publishes.remove(first);
    stream.publishes.add(
        new Publish(first.message(), 0, "", LATE_NANOS, LATE_NANOS, Answer.SAVED, first.offset()));
  }

  private static void read(StreamRecord stream, long position, long offset, long message) {
    stream.reads.add(new Read("planted", 0, position, offset, message, LATE_NANOS));
  }

  private static Query lateZero() {
    return new Query(0, LATE_NANOS, LATE_NANOS, 0);
  }

  private static void append(StreamRecord stream, long message) {
    long end = stream.logs.getFirst().endOffset();
    log(stream).put(end, message);
    stream.logs.set(0, new Log(log(stream), end + 1));
  }

  private static Publish firstSaved(StreamRecord stream) {
    return stream.publishes.stream()
        .filter(one -> one.partition() == 0 && one.offset() != StreamRecord.NO_OFFSET)
        .findFirst()
        .orElseThrow();
  }

  private static NavigableMap<Long, Long> log(StreamRecord stream) {
    return stream.logs.getFirst().messages();
  }
}
