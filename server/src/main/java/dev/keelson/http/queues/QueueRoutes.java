package dev.keelson.http.queues;

import static org.apache.kafka.common.acl.AclOperation.ALTER_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.DELETE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE;
import static org.apache.kafka.common.acl.AclOperation.WRITE;

import dev.keelson.cluster.Command;
import dev.keelson.group.GroupReply;
import dev.keelson.group.Groups;
import dev.keelson.http.etag.EntityTag;
import dev.keelson.http.etag.VersionTag;
import dev.keelson.http.groups.GroupTurns;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Json;
import dev.keelson.http.network.Permission;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Response;
import dev.keelson.http.network.Route;
import dev.keelson.http.routes.CommandSubmitter;
import dev.keelson.queue.directory.QueueDirectory;
import dev.keelson.queue.directory.QueueEdits;
import dev.keelson.schema.Feature;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Listing, describing, setting and deleting share groups. */
public record QueueRoutes(QueueDirectory directory, Groups groups, GroupTurns turns) {
  /**
   * A deletion goes by a tag's hash of the jobs, and a change of settings by its version of the
   * metadata.
   */
  private static final Pattern TAG = Pattern.compile("\"([0-9a-f]{1,16})\\.v(\\d{1,18})\"");

  /** A null value removes its setting. */
  record Edits(@Nullable Map<String, @Nullable String> settings) {}

  public List<Route> routes() {
    Function<String, Permission> toDescribe =
        name ->
            new Permission.Either(new Permission.OnGroup(DESCRIBE, name), QueueReader.MONITORING);
    return List.of(
        Route.of("GET /v1/queues", Route.onCluster(DESCRIBE), turns.inTurn(this::list))
            .taking("prefix", "after", "limit"),
        Route.of("GET /v1/queues/*", toDescribe, turns.inTurn(this::describe)),
        Route.of("PATCH /v1/queues/*", Route.onGroup(ALTER_CONFIGS), this::alter).judgingTags(),
        Route.of("DELETE /v1/queues/*", Route.onGroup(DELETE), turns.inTurn(this::delete))
            .judgingTags());
  }

  private void list(Exchange exchange) {
    new QueuePager(new QueueReader(directory, exchange), groups).start();
  }

  private void describe(Exchange exchange) {
    read(
        exchange,
        read -> {
          String tag =
              "\"%x.v%d\"".formatted(read.jobsHash(), directory.cluster().metadata().version());
          exchange.replyFromWorker(() -> EntityTag.json(read.view(), tag));
        });
  }

  private void read(Exchange exchange, Consumer<QueueReader.Read> done) {
    String name = QueueProblems.checkedName(exchange.request().name());
    new QueueReader(directory, exchange)
        .read(name, done, error -> exchange.fail(problemOf(name, error)));
  }

  private static Problem problemOf(String name, Errors error) {
    return error == Errors.GROUP_ID_NOT_FOUND
        ? new Problem(Problem.Kind.NO_SUCH_GROUP, "There is no group named '" + name + "'.")
        : QueueProblems.of(error);
  }

  private static Stream<Matcher> partsOf(List<String> tags) {
    return tags.stream().map(TAG::matcher).filter(Matcher::matches);
  }

  /** Has the controller refuse the request's command if the settings have changed since its tag. */
  private void holdToTag(Exchange exchange, Runnable change) {
    List<String> tags = EntityTag.requiredBy(exchange.request());
    if (tags == null) {
      change.run();
      return;
    }
    long version = partsOf(tags).mapToLong(tag -> Long.parseLong(tag.group(2))).max().orElse(-1);
    exchange.requireConfirmation(
        () -> {
          VersionTag.holdTo(
              exchange, directory.cluster().metadata(), version, exchange.request().name());
          change.run();
        });
  }

  private void alter(Exchange exchange) {
    String name = exchange.request().name();
    Map<String, @Nullable String> edits =
        Json.read(exchange.body().bytes(), Edits.class).settings();
    if (edits == null) {
      throw Problem.badRequest(
          "Give settings, as in {\"settings\":{\"share.delivery.count.limit\":3}}.");
    }
    Runnable submit =
        () -> {
          Command.AlterQueueSettings command;
          try {
            command = QueueEdits.commandFor(exchange.user(), name, edits);
          } catch (IllegalArgumentException e) {
            throw Problem.badRequest(String.valueOf(e.getMessage()));
          }
          QueueEdits.streamWrittenBy(command)
              .ifPresent(stream -> exchange.require(new Permission.OnStream(WRITE, stream)));
          if (QueueEdits.endsLetters(command)) {
            EntityTag.requireGiven(
                exchange.request(),
                directory.cluster().metadata(),
                Feature.WIDER_IF_MATCH,
                "Removing a dead-letter stream",
                "/v1/queues/" + name);
          }
          new CommandSubmitter(directory.cluster())
              .carryOut(exchange, command, problemOf(name, Errors.GROUP_ID_NOT_FOUND));
        };
    holdToTag(exchange, submit);
  }

  private void delete(Exchange exchange) {
    String name = exchange.request().name();
    EntityTag.requireGiven(exchange.request(), "Deleting a queue", "/v1/queues/" + name);
    GroupReply<DeleteGroupsResponseData> reply =
        GroupReply.of(
            _ -> exchange.reply(Response.noContent()),
            error ->
                exchange.fail(
                    error == Errors.NON_EMPTY_GROUP || error == Errors.GROUP_ID_NOT_FOUND
                        ? problemOf(name, error)
                        : new Problem(
                            Problem.Kind.OUTCOME_UNKNOWN,
                            "Some of the group's queues may have been deleted. Try again.")));
    var request = new DeleteGroupsRequestData().setGroupsNames(List.of(name));
    read(
        exchange,
        read -> {
          List<String> tags = EntityTag.requiredBy(exchange.request());
          if (tags != null
              && partsOf(tags)
                  .noneMatch(tag -> tag.group(1).equals(Long.toHexString(read.jobsHash())))) {
            throw Problem.changedSinceRead(name);
          }
          var caller = QueueProblems.callerOf(exchange);
          // The tag is the guard against a late request.
          var requester = exchange.requester().sentSince(exchange.requester().arrivedNanos());
          exchange.recordFirst(
              () -> groups.call(name, caller, requester, request, (short) 2, reply));
        });
  }
}
