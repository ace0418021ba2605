package dev.keelson.kafka.security;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.metadata.Verdict;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;

/** The commands that one request needs, sent to the controller a few at a time. */
final class AccountCommands {
  private static final int MAX_IN_FLIGHT = 32;
  private static final ApiError NO_CONTROLLER =
      new ApiError(Errors.REQUEST_TIMED_OUT, "The controller did not answer. Try again.");

  private record Edit(Command command, Consumer<ApiError> onFailure) {}

  private final Cluster cluster;
  private final Actor actor;
  private final ArrayDeque<Edit> unsent = new ArrayDeque<>();
  private int inFlight;

  AccountCommands(Cluster cluster, Actor actor) {
    this.actor = actor;
    this.cluster = cluster;
  }

  void add(Command command, Consumer<ApiError> onFailure) {
    unsent.add(new Edit(command, onFailure));
  }

  void run(Runnable whenAllDecided) {
    if (unsent.isEmpty() && inFlight == 0) {
      whenAllDecided.run();
    }
    while (!unsent.isEmpty() && inFlight < MAX_IN_FLIGHT) {
      Edit edit = unsent.remove();
      inFlight++;
      cluster.submit(
          actor,
          edit.command(),
          result -> {
            inFlight--;
            conclude(edit, result);
            run(whenAllDecided);
          });
    }
  }

  private void conclude(Edit edit, CommandResult result) {
    switch (result) {
      case CommandResult.Decided decided -> {
        // What was to be deleted is gone either way.
        if (decided.verdict() != Verdict.DONE && decided.verdict() != Verdict.NOT_FOUND) {
          edit.onFailure()
              .accept(new ApiError(Errors.POLICY_VIOLATION, decided.verdict().explanation()));
        }
      }
      case CommandResult.Unavailable(), CommandResult.Unknown() -> {
        unsent.addFirst(edit);
        unsent.forEach(abandoned -> abandoned.onFailure().accept(NO_CONTROLLER));
        unsent.clear();
      }
    }
  }
}
