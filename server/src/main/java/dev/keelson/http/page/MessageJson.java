package dev.keelson.http.page;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.record.decode.RecordReader;

/** A message as JSON. */
final class MessageJson {
  private static final byte[] OFFSET = "\"offset\":".getBytes(UTF_8);
  private static final byte[] TIMESTAMP = ",\"timestamp\":".getBytes(UTF_8);
  private static final JsonBytes KEY = new JsonBytes(',', "key");
  private static final JsonBytes VALUE = new JsonBytes(',', "value");
  private static final JsonBytes NAME = new JsonBytes('{', "name");

  private MessageJson() {}

  /** Writes the message's members, and closes the object that the caller has opened. */
  static void write(PageBuffer out, long offset, long timeMillis, RecordReader.Fields fields) {
    out.write(OFFSET).writeNumber(offset).write(TIMESTAMP).writeNumber(timeMillis);
    if (fields.key() != null) {
      KEY.write(out, fields.key());
    }
    VALUE.write(out, fields.value());
    if (!fields.headers().isEmpty()) {
      String before = ",\"headers\":[";
      for (RecordReader.Header header : fields.headers()) {
        NAME.write(out.write(before), header.name());
        VALUE.write(out, header.value());
        before = "},";
      }
      out.write("}]");
    }
    out.write('}');
  }
}
