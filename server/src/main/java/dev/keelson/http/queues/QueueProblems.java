package dev.keelson.http.queues;

import dev.keelson.group.state.Caller;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Problem;
import dev.keelson.queue.Queues;
import dev.keelson.queue.directory.QueueErrors;
import dev.keelson.quota.Quotas;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** What the routes of this package check and answer alike. */
final class QueueProblems {
  private QueueProblems() {}

  static String checkedName(@Nullable String group) {
    if (group == null || group.isEmpty() || group.length() > Queues.MAX_GROUP_CHARS) {
      throw Problem.badRequest("Name the workers' group, with 1 to 255 characters.");
    }
    return group;
  }

  /** The coordinator charges the user for the room and the work. */
  static Caller callerOf(Exchange exchange) {
    return new Caller("", "", exchange.user().equals(Quotas.ANONYMOUS) ? "" : exchange.user());
  }

  /** For an error of the directory that has changed nothing. */
  static Problem of(Errors error) {
    String lasting = QueueErrors.explain(error);
    String passing = QueueErrors.explainPassing(error);
    if (passing != null) {
      return Problem.unavailable(passing);
    } else if (lasting == null) {
      return Problem.unavailable(
          "The group's coordinator, the controller or a partition's leader cannot answer now.");
    }
    return new Problem(
        error == Errors.KAFKA_STORAGE_ERROR ? Problem.Kind.DISK_FULL : Problem.Kind.CONFLICT,
        lasting);
  }
}
