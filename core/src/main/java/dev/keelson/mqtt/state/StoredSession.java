package dev.keelson.mqtt.state;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;

/**
 * A session, as its record in the partition has it.
 *
 * @param run that of the node whose connection holds it, or 0 once that connection has ended
 * @param connection the last one to hold it
 * @param isResumed whether that connection found it there
 * @param changedMillis on the clock of the partition's leaders. With no run, it is when the
 *     connection ended.
 * @param contents which only the holder's node understands
 * @param beganMillis the time of day at which that connection first claimed it, or 0
 * @param leftMillis the time of day at which that connection ended, or 0. It is only shown.
 */
record StoredSession(
    long run,
    long connection,
    boolean isResumed,
    SessionTerms terms,
    long changedMillis,
    long revision,
    ByteBuffer contents,
    long beganMillis,
    long leftMillis) {
  private static final int OVERHEAD_BYTES = 400;

  StoredSession(
      long run,
      long connection,
      boolean isResumed,
      SessionTerms terms,
      long changedMillis,
      long revision,
      ByteBuffer contents,
      long beganMillis) {
    this(run, connection, isResumed, terms, changedMillis, revision, contents, beganMillis, 0);
  }

  StoredSession leftAt(long timeOfDayMillis) {
    return new StoredSession(
        run,
        connection,
        isResumed,
        terms,
        changedMillis,
        revision,
        contents,
        beganMillis,
        timeOfDayMillis);
  }

  boolean isHeld() {
    return run != 0;
  }

  long expiresMillis() {
    return changedMillis + terms.expirySeconds() * 1_000;
  }

  /** When there is next something to do about a session that nobody holds. */
  long dueMillis() {
    SessionTerms.Will will = terms.will();
    return will == null
        ? expiresMillis()
        : Math.min(expiresMillis(), changedMillis + will.delaySeconds() * 1_000);
  }

  StoredSession with(long newRevision, ByteBuffer newContents, long nowMillis) {
    return new StoredSession(
        run,
        connection,
        isResumed,
        terms,
        isHeld() ? nowMillis : changedMillis,
        newRevision,
        newContents,
        beganMillis,
        leftMillis);
  }

  StoredSession left(SessionTerms lastTerms, long nowMillis) {
    return new StoredSession(
        0,
        connection,
        isResumed,
        lastTerms,
        isHeld() ? nowMillis : changedMillis,
        revision,
        contents,
        beganMillis,
        leftMillis);
  }

  long weightBytes(SessionName name) {
    return OVERHEAD_BYTES
        + name.user().length()
        + 2L * name.clientId().length()
        + contents.remaining()
        + (terms.will() == null ? 0 : terms.will().sealed().remaining());
  }

  Encoder write(Encoder out) {
    return terms
        .write(out.bits(run).bits(connection).flag(isResumed))
        .number(changedMillis)
        .number(revision)
        .bytes(contents)
        .ignorable(1, beganMillis, 0L, out::number)
        .ignorable(2, leftMillis, 0L, out::number)
        .end();
  }

  static StoredSession read(Decoder in) {
    return in.end(
        new StoredSession(
            in.bits(),
            in.bits(),
            in.flag(),
            SessionTerms.read(in),
            in.number(),
            in.number(),
            in.bytes(),
            in.tagged(1, in::number, 0L),
            in.tagged(2, in::number, 0L)));
  }
}
