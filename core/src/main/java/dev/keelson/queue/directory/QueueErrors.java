package dev.keelson.queue.directory;

import dev.keelson.queue.QueueOutcome;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Kafka's errors for what queues and their groups refuse, and the words that go with them. */
public final class QueueErrors {

  public static final Errors NO_ROOM = Errors.GROUP_MAX_SIZE_REACHED;

  public static final Errors TOO_MANY_TAKES = Errors.THROTTLING_QUOTA_EXCEEDED;

  private static final Errors UNREADABLE = Errors.OFFSET_NOT_AVAILABLE;

  private QueueErrors() {}

  public static Errors of(QueueOutcome outcome) {
    return switch (outcome) {
      case QueueOutcome.Done _ -> Errors.NONE;
      case QueueOutcome.Unknown _ -> Errors.REQUEST_TIMED_OUT;
      case QueueOutcome.Refused(var reason) ->
          switch (reason) {
            case NO_LEADER -> Errors.NOT_LEADER_OR_FOLLOWER;
            case NO_QUEUE, NOT_HELD, RENEWAL_IS_OFF -> Errors.INVALID_RECORD_STATE;
            case MALFORMED -> Errors.INVALID_REQUEST;
            case NO_ROOM -> NO_ROOM;
            case TOO_MANY_TAKES -> TOO_MANY_TAKES;
            case UNREADABLE -> UNREADABLE;
            case DISK_FULL -> Errors.KAFKA_STORAGE_ERROR;
            case NAME_TOO_LONG -> Errors.INVALID_GROUP_ID;
          };
    };
  }

  /** For an error of a take that a later one may not have. Null if there is nothing to add. */
  public static @Nullable String explainPassing(Errors error) {
    if (error == TOO_MANY_TAKES) {
      return QueueOutcome.Reason.TOO_MANY_TAKES.message();
    }
    return error == UNREADABLE ? QueueOutcome.Reason.UNREADABLE.message() : null;
  }

  /** For an error of the {@link QueueDirectory} or of a coordinator. Null if Kafka's words do. */
  public static @Nullable String explain(Errors error) {
    return switch (error) {
      case GROUP_ID_NOT_FOUND ->
          "There is no share group of that name. If a consumer group has it, use another name.";
      case GROUP_MAX_SIZE_REACHED ->
          "There is no room for another member or queue. Delete groups that are no longer used, and erase deleted streams that had many.";
      case NON_EMPTY_GROUP ->
          "The group has members, or jobs that are held. Stop its workers first. One that was"
              + " killed stays until its session or its lock times out.";
      case INVALID_GROUP_ID -> "A group's name has 1 to 255 characters.";
      case KAFKA_STORAGE_ERROR -> QueueOutcome.Reason.DISK_FULL.message();
      default -> null;
    };
  }
}
