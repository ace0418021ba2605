package dev.keelson.mqtt.deliver;

/**
 * What subscriptions cost their node.
 *
 * @param savedBytes the most that they add to the saved session
 */
record Weight(int partitions, long heapBytes, long savedBytes) {
  static final Weight NONE = new Weight(0, 0, 0);

  /** A save and the last word may be under way together, each in a buffer that has doubled. */
  private static final int SAVED_COPIES = 4;

  Weight plus(Weight other) {
    return new Weight(
        partitions + other.partitions, heapBytes + other.heapBytes, savedBytes + other.savedBytes);
  }

  long bytesWhileSaving() {
    return SAVED_COPIES * savedBytes;
  }

  long totalBytes() {
    return heapBytes + bytesWhileSaving();
  }
}
