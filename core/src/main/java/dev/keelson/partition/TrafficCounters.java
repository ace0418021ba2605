package dev.keelson.partition;

/**
 * What one replica has appended and served as a leader, since its process started. The counts only
 * steer the balancing of load and give rates, so they are plain fields, and one that is lost in a
 * race does no harm.
 */
public final class TrafficCounters {
  private long publishes;
  private long publishedBytes;
  private long fetches;
  private long fetchedBytes;
  private long publishedMessages;

  public void published(int messages, int bytes) {
    publishedMessages += messages;
    publishes++;
    publishedBytes += bytes;
  }

  public void fetched(long bytes) {
    fetches++;
    fetchedBytes += bytes;
  }

  public long publishedMessages() {
    return publishedMessages;
  }

  public Traffic total() {
    return new Traffic(publishes, publishedBytes, fetches, fetchedBytes);
  }

  /** A publish is one batch, and a fetch one read that found messages. */
  public record Traffic(long publishes, long publishedBytes, long fetches, long fetchedBytes) {
    public Traffic minus(Traffic earlier) {
      return new Traffic(
          publishes - earlier.publishes,
          publishedBytes - earlier.publishedBytes,
          fetches - earlier.fetches,
          fetchedBytes - earlier.fetchedBytes);
    }

    public boolean isNone() {
      return publishes == 0 && fetches == 0;
    }
  }
}
