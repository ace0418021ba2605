package dev.keelson.cluster;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * One entry of the {@link AuditLog}: a command or a request, and what became of each thing in it.
 *
 * @param id orders the log. The controller gives it: the microseconds since 1970, or more if that
 *     is needed to exceed the last id. It is 0 until then.
 * @param action the name of the command, of the Kafka API, or of the HTTP route
 */
public record AuditRecord(long id, long timeMillis, Actor actor, String action, List<Item> items) {
  public static final int IDS_PER_MILLI = 1_000;

  /** The ordinal is stored and sent. */
  public enum Result {
    DONE,
    /** Allowed, and about to be carried out with no command. A failure has a record of its own. */
    STARTED,
    /** No access rule allows it. */
    DENIED,
    /** Not done, for any other reason. */
    REFUSED,
    /** The client was told that it may or may not be done. */
    UNKNOWN
  }

  /**
   * Clients choose these texts, so they are cut short, and can hold nothing that moves a cursor.
   */
  public record Item(String target, String details, Result result) {
    public static final int MAX_TARGET_CHARS = 400;
    private static final int MAX_DETAILS_CHARS = 1_000;

    public Item {
      target = printable(target, MAX_TARGET_CHARS);
      details = printable(details, MAX_DETAILS_CHARS);
    }

    /** About what the item takes when encoded. */
    public int sizeBytes() {
      return 6 + target.length() + details.length();
    }
  }

  /** At most {@code maxChars} of the text, with a question mark for each control character. */
  public static String printable(String text, int maxChars) {
    int margins = 0;
    for (int i = Math.min(text.length(), maxChars) - 1; i >= 0; i--) {
      margins |= (text.charAt(i) - ' ') | ('~' - text.charAt(i));
    }
    if (margins >= 0 && text.length() <= maxChars) {
      return text; // Nearly all are printable ASCII, and each is checked at every decoding.
    }
    char[] chars =
        (text.length() <= maxChars ? text : text.substring(0, maxChars - 3) + "...").toCharArray();
    for (int i = 0; i < chars.length; i++) {
      if (Character.isISOControl(chars[i]) || Character.getType(chars[i]) == Character.FORMAT) {
        chars[i] = '?';
      }
    }
    return new String(chars);
  }

  /** About what the record takes when encoded. */
  public int sizeBytes() {
    return 100 + items.stream().mapToInt(Item::sizeBytes).sum();
  }

  public void write(Encoder out) {
    actor.write(out.number(id).number(timeMillis));
    out.text(action);
    out.list(items, item -> out.text(item.target).text(item.details).constant(item.result).end());
    out.end();
  }

  public static AuditRecord read(Decoder in) {
    return in.end(
        new AuditRecord(
            in.number(),
            in.number(),
            Actor.read(in),
            in.text(),
            in.list(() -> in.end(new Item(in.text(), in.text(), in.constant(Result.values()))))));
  }

  public ByteBuffer encode() {
    var out = new Encoder();
    write(out);
    return ByteBuffer.wrap(out.toArray());
  }

  public static AuditRecord decode(ByteBuffer bytes) {
    return read(new Decoder(bytes));
  }
}
