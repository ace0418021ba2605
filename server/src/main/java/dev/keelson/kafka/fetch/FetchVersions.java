package dev.keelson.kafka.fetch;

/** The version of Fetch in which each part of its layout first appears. */
final class FetchVersions {
  static final int OLDEST = 4;
  static final int START_OFFSETS = 5;
  static final int SESSIONS = 7;
  static final int LEADER_EPOCHS = 9;
  static final int RACKS = 11;

  /** Lengths become varints, and each structure ends in tagged fields, such as a leader hint. */
  static final int FLEXIBLE = 12;

  static final int TOPIC_IDS = 13;
  static final int TAGGED_REPLICA_ID = 15;
  static final int LEADER_ADDRESSES = 16;
  static final int NEWEST = 18;

  private FetchVersions() {}
}
