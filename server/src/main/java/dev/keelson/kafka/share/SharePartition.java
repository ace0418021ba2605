package dev.keelson.kafka.share;

import org.apache.kafka.common.Uuid;

/** A partition as a share consumer names it. It need not exist. */
record SharePartition(Uuid topicId, int number) implements Comparable<SharePartition> {
  @Override
  public int compareTo(SharePartition other) {
    int order = topicId.compareTo(other.topicId);
    return order != 0 ? order : Integer.compare(number, other.number);
  }
}
