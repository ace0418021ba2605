package dev.keelson.cluster.controller;

import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A node's last start that was not clean, as a value in the metadata.
 *
 * @param continuity see {@link dev.keelson.store.Store#continuity}. A clone has its own.
 * @param afterVersion has all that the controller had committed before that start
 */
public record RecordedStart(int incarnation, long continuity, long afterVersion) {
  public static final ValueFamily<RecordedStart> STARTS =
      ValueFamily.STARTS.as(RecordedStart::write, RecordedStart::read);

  /**
   * For a request to record this start, whose {@code afterVersion} is that of the node's own
   * metadata. A request can outlive its process, and would then pass for a clone's, or hide one.
   * But that process never saw a version from after its successor's start.
   */
  public boolean mayReplace(@Nullable RecordedStart last) {
    return last == null
        || (afterVersion > last.afterVersion
            && (incarnation != last.incarnation || continuity != last.continuity));
  }

  public void write(Encoder out) {
    out.number(incarnation).bits(continuity).number(afterVersion).end();
  }

  public static RecordedStart read(Decoder in) {
    return in.end(new RecordedStart(in.integer(), in.bits(), in.number()));
  }
}
