package dev.keelson.logging;

import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;

/** Takes the lines that one thread logs, in place of the queue. Simulations run inside one. */
public interface LogDiversion {
  ScopedValue<LogDiversion> CURRENT = ScopedValue.newInstance();

  void add(Level level, String message, @Nullable Throwable cause);
}
