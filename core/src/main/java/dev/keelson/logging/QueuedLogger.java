package dev.keelson.logging;

import org.jspecify.annotations.Nullable;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;

/** Formats a message on the caller's thread, which owns the arguments, and queues it. */
final class QueuedLogger extends LegacyAbstractLogger {
  private final Level threshold;
  private final LogQueue queue;

  QueuedLogger(String name, Level threshold, LogQueue queue) {
    this.name = name;
    this.threshold = threshold;
    this.queue = queue;
  }

  @Override
  protected void handleNormalizedLoggingCall(
      Level level,
      @Nullable Marker marker,
      String pattern,
      Object @Nullable [] arguments,
      @Nullable Throwable cause) {
    String message = String.valueOf(MessageFormatter.basicArrayFormat(pattern, arguments));
    if (LogDiversion.CURRENT.isBound()) {
      LogDiversion.CURRENT.get().add(level, message, cause);
    } else {
      queue.add(level, name, message, cause);
    }
  }

  @Override
  protected @Nullable String getFullyQualifiedCallerName() {
    return null;
  }

  @Override
  public boolean isTraceEnabled() {
    return allows(Level.TRACE);
  }

  @Override
  public boolean isDebugEnabled() {
    return allows(Level.DEBUG);
  }

  @Override
  public boolean isInfoEnabled() {
    return allows(Level.INFO);
  }

  @Override
  public boolean isWarnEnabled() {
    return allows(Level.WARN);
  }

  @Override
  public boolean isErrorEnabled() {
    return allows(Level.ERROR);
  }

  private boolean allows(Level level) {
    return level.toInt() >= threshold.toInt();
  }
}
