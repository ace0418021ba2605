package dev.keelson.partition.archive;

import dev.keelson.archive.Sealed;

/**
 * Names a restore point or a copy, and orders it among all that the partition's leaders have
 * written. A term has one leader, which counts its attempts, so no name is used twice.
 *
 * @param history the version of the partition's last recovery
 */
public record Stamp(long history, long term, long count) {
  static final String POINT = "point-";
  static final String COPY = "copy-";

  static String pointsOf(long history) {
    return POINT + Sealed.newestFirst(history) + "-";
  }

  public String nameOfPoint() {
    return POINT + this;
  }

  public Stamp next() {
    return new Stamp(history, term, count + 1);
  }

  /** Whether a point or a copy of that name was written before this stamp. */
  boolean isAfter(String name) {
    return name.substring(name.indexOf('-') + 1).compareTo(toString()) > 0;
  }

  /** The newest sorts first. */
  @Override
  public String toString() {
    return String.join(
        "-", Sealed.newestFirst(history), Sealed.newestFirst(term), Sealed.newestFirst(count));
  }
}
