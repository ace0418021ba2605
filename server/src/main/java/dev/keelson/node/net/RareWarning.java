package dev.keelson.node.net;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import org.slf4j.Logger;

/** A warning that each of thousands of connections could cause, and so is seldom repeated. */
final class RareWarning {
  private static final long INTERVAL_NANOS = Nanos.seconds(10);

  private final Loop loop;
  private final Logger log;
  private final String pattern;
  private long nextNanos;

  RareWarning(Loop loop, Logger log, String pattern) {
    this.loop = loop;
    this.log = log;
    this.pattern = pattern;
  }

  void give(Object... arguments) {
    if (loop.nanos() >= nextNanos) {
      nextNanos = loop.nanos() + INTERVAL_NANOS;
      log.warn(pattern, arguments);
    }
  }
}
