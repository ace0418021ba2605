package dev.keelson.mqtt.state;

import dev.keelson.coordinator.StateClock;
import dev.keelson.partition.state.Fence;
import dev.keelson.partition.state.Fences;
import dev.keelson.record.ChangeLog;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;

/**
 * Gives out the fences under which one partition's sessions write to streams. A session's fence is
 * raised whenever one of its writers, a connection or an attempt at a will, is given up while a
 * message of its may be on the way. Their record also has the time, from which the next leader's
 * clock goes on.
 */
final class SessionFences {
  static final int RECORD_KIND = 6;

  private static final long MAX_LEAP = 1L << 32;

  private final StateClock clock;
  private final ChangeLog log;
  private Fences fences = Fences.NONE;
  private long savedMillis;
  private long leap = 1 << 10;

  SessionFences(StateClock clock, ChangeLog log) {
    this.clock = clock;
    this.log = log;
  }

  void replay(Decoder value) {
    clock.onLoaded(value.number());
    fences = value.end(Fences.read(value));
  }

  /** It may be used once the log has saved all that has been changed so far. */
  long of(SessionName name) {
    return fences.in(Fence.laneOf(name.hash()));
  }

  void raise(SessionName name) {
    raiseBy(name, 1);
  }

  /** A stream refuses the present fence only if a recovery or a restore has set this one back. */
  void onRefused(SessionName name, long fence) {
    if (fence != Fence.NONE && fence >= of(name)) {
      raiseBy(name, leap);
      leap = Math.min(2 * leap, MAX_LEAP);
    }
  }

  void saveTimeEvery(long periodMillis) {
    if (clock.millis() >= savedMillis + periodMillis) {
      save();
    }
  }

  private void raiseBy(SessionName name, long generations) {
    fences = fences.with(Fence.later(of(name), generations));
    save();
  }

  private void save() {
    savedMillis = clock.millis();
    log.add(
        new Encoder().number(RECORD_KIND).toArray(),
        fences.write(new Encoder().number(savedMillis)).end().toArray());
  }
}
