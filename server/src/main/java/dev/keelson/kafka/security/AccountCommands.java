package dev.keelson.kafka.security;

import dev.keelson.access.StoredAccounts;
import dev.keelson.cluster.AccountKeys;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.Requester;
import dev.keelson.cluster.Unheard;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.kafka.network.Call;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;

/** The commands that one request needs, sent to the controller a few at a time. */
final class AccountCommands {
  private static final int MAX_IN_FLIGHT = 32;
  private static final ApiError NO_CONTROLLER =
      new ApiError(Errors.REQUEST_TIMED_OUT, "The controller did not answer. Try again.");

  private record Edit(Command command, Consumer<ApiError> onFailure) {}

  private final Cluster cluster;
  private final Call call;
  private final Actor actor;
  private final List<Consumer<ApiError>> revocations = new ArrayList<>();
  private final List<Consumer<ApiError>> grants = new ArrayList<>();
  private final ArrayDeque<Edit> unsent = new ArrayDeque<>();
  private UnaryOperator<Requester> condition = UnaryOperator.identity();
  private int inFlight;

  AccountCommands(Cluster cluster, Call call) {
    this.call = call;
    this.actor = call.actor();
    this.cluster = cluster;
  }

  /**
   * Comes before a look at what there is to delete. A grant that its client has given up may still
   * be on its way. Once the users' accounts have been touched, this node either knows of it, or the
   * controller will refuse it. {@code then} is given the failure, or {@link ApiError#NONE}.
   */
  static void overtakeEarlier(
      Cluster cluster, Call call, Stream<String> users, Consumer<ApiError> then) {
    var touches = new AccountCommands(cluster, call);
    var failures = new ArrayList<ApiError>();
    if (call.may(AclOperation.ALTER, ResourceType.CLUSTER, Resource.CLUSTER_NAME)) {
      users
          .reduce((one, other) -> one.equals(other) ? one : AccountKeys.EVERYONE)
          .ifPresent(user -> touches.add(StoredAccounts.touch(user), failures::add));
    }
    call.holdLaterRequests();
    touches.run(
        () ->
            call.attempt(
                () -> then.accept(failures.isEmpty() ? ApiError.NONE : failures.getFirst())));
  }

  /** The commands are refused if their accounts have changed since this node's present metadata. */
  AccountCommands onlyIfUnchanged() {
    long version = cluster.metadata().version();
    condition = requester -> requester.onlyIfUnchangedSince(version);
    return this;
  }

  void add(Command command, Consumer<ApiError> onFailure) {
    unsent.add(new Edit(command, onFailure));
  }

  /**
   * Marks an answer that says that something is no longer allowed. It becomes an error unless every
   * node has saved the passwords and rules as they are after the commands.
   */
  void confirmRevocation(Consumer<ApiError> onFailure) {
    revocations.add(onFailure);
  }

  /** Marks an answer that allows more. It becomes an error unless a restore would keep that. */
  void confirmGrant(Consumer<ApiError> onFailure) {
    grants.add(onFailure);
  }

  void run(Runnable done) {
    submitRest(() -> awaitNodes(() -> awaitBackup(done)));
  }

  private void awaitNodes(Runnable done) {
    if (revocations.isEmpty()) {
      done.run();
      return;
    }
    long version = cluster.metadata().version();
    var unheard = new Unheard(call.loop(), cluster);
    unheard.await(
        pending -> pending.awaitedForAccounts(version),
        nodes -> {
          if (!nodes.isEmpty()) {
            fail(revocations, unheard.explain(nodes));
          }
          done.run();
        });
  }

  private void awaitBackup(Runnable done) {
    if (revocations.isEmpty() && grants.isEmpty()) {
      done.run();
      return;
    }
    cluster
        .backup()
        .awaitAccounts(
            isStored -> {
              if (!isStored) {
                fail(revocations, Unheard.NOT_BACKED_UP);
                fail(grants, Unheard.NOT_BACKED_UP);
              }
              done.run();
            });
  }

  private static void fail(List<Consumer<ApiError>> answers, String explanation) {
    var error = new ApiError(Errors.REQUEST_TIMED_OUT, explanation);
    answers.forEach(answer -> answer.accept(error));
    answers.clear();
  }

  private void submitRest(Runnable whenAllDecided) {
    if (unsent.isEmpty() && inFlight == 0) {
      whenAllDecided.run();
    }
    while (!unsent.isEmpty() && inFlight < MAX_IN_FLIGHT) {
      Edit edit = unsent.remove();
      inFlight++;
      cluster.submit(
          actor,
          condition.apply(call.requester()),
          edit.command(),
          result -> {
            inFlight--;
            conclude(edit, result);
            submitRest(whenAllDecided);
          });
    }
  }

  private void conclude(Edit edit, CommandResult result) {
    switch (result) {
      case CommandResult.Decided decided -> {
        // What was to be deleted is gone either way.
        if (decided.verdict() != Verdict.DONE && decided.verdict() != Verdict.NOT_FOUND) {
          Errors error =
              switch (decided.verdict()) {
                case OVERTAKEN -> Errors.NOT_CONTROLLER;
                case NO_LONGER_ALLOWED -> Errors.CLUSTER_AUTHORIZATION_FAILED;
                default -> Errors.POLICY_VIOLATION;
              };
          edit.onFailure().accept(new ApiError(error, decided.verdict().explanation()));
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
