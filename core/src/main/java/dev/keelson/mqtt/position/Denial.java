package dev.keelson.mqtt.position;

/** Up to this time and version of the metadata, no rule let the client read or it had no filter. */
public record Denial(long untilMillis, long untilVersion) {
  /** A session that 0.4.0 has saved has this time too, and begins at the end. */
  public static final Denial UNKNOWN = new Denial(Long.MAX_VALUE, Long.MAX_VALUE);

  public static final long NO_OFFSET = -1;
}
