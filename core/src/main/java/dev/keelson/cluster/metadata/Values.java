package dev.keelson.cluster.metadata;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Whatever a {@link ValueFamily} can be read from: the metadata, or a delta over it. */
public interface Values {
  /** A read-only view of the value, or null. */
  @Nullable ByteBuffer value(String key);
}
