package dev.keelson.sim.checks;

import dev.keelson.store.RecordFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Compaction as it was below feature level 6, when it did not know who wrote a batch. */
record LevelFiveFormat(RecordFormat format) implements RecordFormat {
  @Override
  public long writer(ByteBuffer payload) {
    return NO_WRITER;
  }

  @Override
  public @Nullable ByteBuffer filter(ByteBuffer payload, Filter filter) throws IOException {
    return format.filter(payload, filter);
  }

  @Override
  public ByteBuffer supersede(ByteBuffer payload) {
    return payload;
  }

  @Override
  public ByteBuffer placeholder(long endOffset) {
    return format.placeholder(endOffset);
  }

  @Override
  public boolean isPlaceholder(ByteBuffer payload) {
    return format.isPlaceholder(payload);
  }

  @Override
  public long endOffset(ByteBuffer payload) {
    return format.endOffset(payload);
  }

  @Override
  public long timeMillis(ByteBuffer payload) {
    return format.timeMillis(payload);
  }
}
