package dev.keelson.schema;

/** The versions or levels from {@code min} to {@code max}, both included. */
public record Range(int min, int max) {
  public Range {
    if (min < 1 || max < min) {
      throw new IllegalArgumentException(min + " to " + max + " is not a range of versions");
    }
  }

  public boolean contains(int value) {
    return value >= min && value <= max;
  }

  public boolean overlaps(Range other) {
    return min <= other.max && other.min <= max;
  }

  @Override
  public String toString() {
    return min == max ? String.valueOf(min) : min + " to " + max;
  }
}
