package dev.keelson.queue;

/** What became of a request to change a queue. */
public sealed interface QueueOutcome {
  QueueOutcome DONE = new Done();

  /** Fsynced on a majority. */
  record Done() implements QueueOutcome {}

  /** Nothing has changed. */
  record Refused(Reason reason) implements QueueOutcome {}

  /** No leader has answered in time. It may or may not be carried out. */
  record Unknown() implements QueueOutcome {}

  /** The ordinal is sent between nodes. */
  enum Reason {
    /** The partition has no leader within reach, or its stream has been deleted. */
    NO_LEADER("The partition has no leader now. Try again."),
    NO_QUEUE("The group has no start in this partition."),
    NOT_HELD("The job is not held by this worker: its lock has ended, or it was acknowledged."),
    RENEWAL_IS_OFF("This group's settings do not allow locks to be renewed."),
    MALFORMED("Acknowledgments must be in rising order of offset, and must not overlap."),
    NO_ROOM("There is no room for another queue. Delete a group that is no longer used."),
    DISK_FULL("The partition's disks are full."),
    NAME_TOO_LONG("A queue's group may have a name of 255 characters at most."),

    /** A door's own refusal, which no leader sends. */
    TOO_MANY_TAKES("This node has too many takes under way. Try again, or try another."),
    /** A door's word for a leader's {@code Unreadable}. */
    UNREADABLE("Jobs are waiting, but cannot be read now. The bucket or a disk may be away.");

    private final String message;

    Reason(String message) {
      this.message = message;
    }

    /** For the client. */
    public String message() {
      return message;
    }
  }
}
