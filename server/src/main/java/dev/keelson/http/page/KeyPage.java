package dev.keelson.http.page;

import dev.keelson.keys.Ending;
import dev.keelson.keys.KeyAnswer;
import dev.keelson.keys.KeyCursor;
import dev.keelson.keys.KeyMessage;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Objects;

/** What a read by key has found, as JSON or as server-sent events. */
public final class KeyPage {
  /** The forms that an answer can take. */
  public enum Form {
    LATEST,
    HISTORY,
    EVENTS
  }

  private static final int MAX_CURSOR_BYTES = 12 << 10;

  private final PageBuffer out = new PageBuffer(Long.MAX_VALUE);

  private KeyPage() {}

  /** The memory for the answer's messages and their text, unless they are mostly tiny headers. */
  public static long roomFor(KeyAnswer answer) {
    return MAX_CURSOR_BYTES + 3 * answer.messages().stream().mapToLong(KeyMessage::heapBytes).sum();
  }

  public static ByteBuf render(KeyAnswer answer, Form form) {
    var page = new KeyPage();
    switch (form) {
      case LATEST -> page.writeLatest(answer);
      case HISTORY -> page.writeHistory(answer);
      case EVENTS -> page.writeEvents(answer);
    }
    return page.out.content();
  }

  private void writeLatest(KeyAnswer answer) {
    out.write('{');
    if (answer.ending() != Ending.COMPLETE) {
      writeProgress(answer);
      return;
    }
    write("\"message\":", answer.messages().getFirst());
    out.write(",\"certain\":" + (answer.certainty() == KeyAnswer.Certainty.CERTAIN));
    if (answer.isAmbiguous()) {
      out.write(",\"ambiguous\":true,\"others\":");
      writeList(answer.messages().subList(1, answer.messages().size()));
    }
    out.write(",\"complete\":true}");
  }

  private void writeHistory(KeyAnswer answer) {
    out.write("{\"messages\":");
    writeList(answer.messages());
    out.write(',');
    writeProgress(answer);
  }

  private void writeList(List<KeyMessage> messages) {
    out.write('[');
    String before = "";
    for (KeyMessage message : messages) {
      write(before, message);
      before = ",";
    }
    out.write(']');
  }

  private void writeProgress(KeyAnswer answer) {
    out.write(answer.wasRewound() ? "\"rewound\":true," : "");
    out.write(answer.missedExpired() ? "\"expired\":true," : "");
    out.write(answer.ending() == Ending.HELD_BACK ? "\"heldBack\":true," : "");
    out.write("\"complete\":" + (answer.ending() == Ending.COMPLETE));
    out.write(",\"cursor\":\"" + cursorOf(answer) + "\"}");
  }

  /** Only the last event has an id, since a cursor stands for a whole page. */
  private void writeEvents(KeyAnswer answer) {
    out.write(answer.wasRewound() ? "event: rewound\ndata: true\n\n" : "");
    out.write(answer.missedExpired() ? "event: expired\ndata: true\n\n" : "");
    String before = "data: ";
    for (KeyMessage message : answer.messages()) {
      write(before, message);
      out.write('\n');
      before = "\ndata: ";
    }
    out.write("id: " + cursorOf(answer) + "\n\n");
  }

  private static String cursorOf(KeyAnswer answer) {
    KeyCursor cursor = Objects.requireNonNull(answer.cursor());
    return cursor.text();
  }

  private void write(String before, KeyMessage message) {
    out.write(before).write("{\"partition\":").writeNumber(message.partition()).write(',');
    if (message.hasContent()) {
      MessageJson.write(out, message.offset(), message.timeMillis(), message.fields());
    } else {
      out.write(
          "\"offset\":%d,\"timestamp\":%d}".formatted(message.offset(), message.timeMillis()));
    }
  }
}
