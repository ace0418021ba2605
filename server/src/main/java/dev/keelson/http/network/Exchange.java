package dev.keelson.http.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.access.Rights;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.AuditRecord;
import dev.keelson.cluster.AuditRecord.Result;
import dev.keelson.cluster.Requester;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.door.ClientSession;
import dev.keelson.door.ReservationPool.Reservation;
import dev.keelson.loop.Loop;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.acl.AclOperation;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An authorized request, and the means to answer it: once, or with server-sent events. Answers to a
 * client that has gone are dropped. An exchange may outlive its connection by half a minute. No
 * budget covers the connection or the request by then, so the exchange drops its references to both
 * when the client goes.
 *
 * <p>It belongs to the loop that runs its route, which may not be the loop of its connection.
 */
public final class Exchange {
  private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);

  private final Loop loop;
  private final HttpWorkers workers;
  private final ClientSession session;
  private final Route route;
  private final HttpAuthorizer.Admitted admitted;
  private final Body body;
  private final @Nullable RequestAudit audit;
  private final List<Permission> required = new ArrayList<>(0);
  private @Nullable HttpConnection connection;
  private @Nullable Request request;
  private Runnable onAnswer = () -> {};
  private Runnable onAbandoned = () -> {};
  private @Nullable Requester requester;

  /** What {@link #require} has just refused, by metadata that has yet to be confirmed. */
  private @Nullable Permission refused;

  private boolean streaming;
  private boolean answered;

  Exchange(
      HttpConnection connection,
      Loop loop,
      HttpWorkers workers,
      Request request,
      HttpAuthorizer.Admitted admitted,
      Body body,
      @Nullable RequestAudit audit) {
    this.audit = audit;
    this.connection = connection;
    this.loop = loop;
    this.workers = workers;
    this.session = connection.session;
    this.request = request;
    this.route = request.route();
    this.admitted = admitted;
    this.body = body;
  }

  public Loop loop() {
    return loop;
  }

  /** Runs the route. Only for the connection's loop. */
  void start() {
    onLoop(
        () -> {
          if (connection != null && isChange()) {
            connection.probe().await(loop, () -> attempt(this::runRoute));
          } else {
            attempt(this::runRoute);
          }
        });
  }

  private boolean isChange() {
    return audit != null && loop.equals(loop.loops().control());
  }

  private void runRoute() {
    if (audit != null && isChange()) {
      if (connection == null || !connection.tcpState().isOpen()) {
        throw Problem.clientGone();
      }
      requester =
          new Requester(
                  loop.random().nextLong(1, Long.MAX_VALUE),
                  audit.metadataVersion(),
                  loop.nanos() - connection.tcpState().silentNanos(),
                  () -> connection != null && connection.tcpState().isOpen(),
                  this::isStillAllowed)
              .sentSince(connection.earliestRequestNanos);
    }
    // The request has waited for its body, and perhaps for its turn. A publish checks for itself.
    if (!route.carriesMessages()) {
      requireStillAllowed();
    }
    route.handler().accept(this);
  }

  /**
   * Runs {@code step} unless the client may have given this request up before the partition was
   * made. Only for the connection's loop.
   */
  public void unlessOlderThan(long partitionId, Runnable step) {
    connection()
        .confirmClientSince(
            partitionId, isThere -> attempt(isThere ? step : () -> fail(Problem.clientGone())));
  }

  /** The client of a request for a change. */
  public Requester requester() {
    if (requester == null) {
      throw Problem.clientGone();
    }
    return requester;
  }

  /** Makes the change conditional. This node's metadata must have reached {@code version}. */
  public void onlyIfUnchangedSince(long version) {
    requireStillAllowed();
    requester = requester().onlyIfUnchangedSince(version);
  }

  /** Throws the {@link Problem} that refuses the request, if its user has lost the right to it. */
  public void requireStillAllowed() {
    if (!isStillAllowed()) {
      throw noLongerAllowed();
    }
  }

  public boolean isStillAllowed() {
    return admitted.isStillAllowed().getAsBoolean()
        && (required.isEmpty() || required.stream().allMatch(admitted.may()));
  }

  private Problem noLongerAllowed() {
    if (!rights().areKnown()) {
      return Problem.cannotSignIn();
    }
    return rights().hasLapsed()
        ? Problem.unidentified(Rights.LAPSED)
        : new Problem(Problem.Kind.FORBIDDEN, Verdict.NO_LONGER_ALLOWED.explanation());
  }

  private void onLoop(Runnable task) {
    if (loop.equals(loop.loops().current())) {
      task.run();
    } else {
      loop.execute(task);
    }
  }

  /** Throws a {@link Problem}, which ends the route's work, once the client has gone. */
  public Request request() {
    if (request == null) {
      throw Problem.clientGone();
    }
    return request;
  }

  public String user() {
    return admitted.user();
  }

  public Rights rights() {
    return admitted.rights();
  }

  /** For a permission that depends on more than the request's path. */
  public boolean may(Permission permission) {
    return admitted.may().test(permission);
  }

  /** Throws the {@link Problem} that refuses the request, unless its user has the permission. */
  public void require(Permission permission) {
    if (!may(permission)) {
      refused = permission;
      throw Problem.forbidden(user(), permission);
    }
    required.add(permission);
  }

  /** The request's body. It is dropped when the request is answered, if not before. */
  public Body body() {
    return body;
  }

  public Executor workers() {
    return workers.threads;
  }

  public ClientSession session() {
    return session;
  }

  /**
   * Runs {@code then} once the metadata is confirmed, or else answers 503: see {@link
   * Confirmations}.
   */
  public void requireConfirmation(Runnable then) {
    awaitConfirmation(then, () -> fail(Problem.unconfirmed()));
  }

  public void awaitConfirmation(Runnable then, Runnable otherwise) {
    session.confirmations().await(isConfirmed -> resume(isConfirmed ? then : otherwise));
  }

  /** Runs a step that follows a wait, unless the user has lost the right to the request. */
  public void resume(Runnable step) {
    attempt(
        () -> {
          requireStillAllowed();
          step.run();
        });
  }

  public void whenAnswered(Runnable task) {
    onAnswer = task;
  }

  /** For a route that can stop waiting when its client has gone. */
  public void whenAbandoned(Runnable task) {
    onAbandoned = task;
  }

  /** Only for the connection's loop. */
  void abandon() {
    onLoop(this::forgetClient);
  }

  private void forgetClient() {
    connection = null;
    request = null;
    if (!answered) {
      attempt(onAbandoned);
    }
  }

  /**
   * Who is asking for a change. The caller passes this on to the controller or the audit log, so
   * from now on only a failure of the request is left to be reported.
   */
  public Actor actor() {
    Objects.requireNonNull(audit, "this route is not audited").skipSuccess();
    return audit.actor(user(), !may(new Permission.OnCluster(AclOperation.ALTER)));
  }

  /** The record that says that this request's change is about to be made. */
  public AuditRecord startRecord() {
    return Objects.requireNonNull(audit).record(user(), loop.wallMillis(), Result.STARTED);
  }

  /** Makes a change that needs no command, once its record would outlive this node. */
  public void recordFirst(Runnable change) {
    AuditRecord record = startRecord();
    Consumer<Boolean> then =
        isRecorded -> attempt(isRecorded ? change : () -> fail(Problem.notRecorded()));
    Objects.requireNonNull(audit)
        .log()
        .reportFirst(record.actor(), record.action(), record.items(), then);
  }

  /** Answers for a change that could have no record until it was made. */
  public void replyOnceRecorded(Response response) {
    Objects.requireNonNull(audit).skipSuccess();
    audit
        .log()
        .reportAtOnce(
            audit.record(user(), loop.wallMillis(), Result.DONE),
            isRecorded ->
                attempt(isRecorded ? () -> reply(response) : () -> fail(Problem.doneUnrecorded())));
  }

  /** Says that the request only tries a change out, so that its success is not audited. */
  public void changesNothing() {
    if (audit != null) {
      audit.skipSuccess();
    }
  }

  public void reply(Response response) {
    answer(response, null);
  }

  /**
   * Gives a publish its short answer, once the turn's frames and sync are under way. The connection
   * may then move to the partition's shard. Only for the connection's loop.
   */
  public void acknowledge(Response response, long partitionId) {
    if (end() && connection != null) {
      connection.acknowledge(response, partitionId);
    }
  }

  private void answer(Response response, @Nullable Problem problem) {
    if (audit != null && !answered) {
      audit.answered(user(), response.message().status(), problem);
    }
    if (end() && connection != null) {
      // Whatever a read has waited for, it tells nothing to a user who has lost the right to it.
      boolean isWithheld = route.method().equals(HttpMethod.GET) && !isStillAllowed();
      connection.reply(isWithheld ? noLongerAllowed().response() : response);
    }
  }

  /**
   * Answers with a response whose memory {@code room} covers, and releases {@code room} once the
   * response has been written.
   */
  public void reply(Response response, Reservation room) {
    if (end() && connection != null) {
      connection.reply(response, room);
    } else {
      room.release();
    }
  }

  /** False if the exchange had ended already. */
  private boolean end() {
    if (answered) {
      return false;
    }
    answered = true;
    body.drop();
    onAnswer.run();
    return true;
  }

  /**
   * Renders the answer on a worker thread. If too many renders are waiting the answer is 503, but
   * not for a change, of which that would say that it was not made. {@code render} must use nothing
   * that the loop changes.
   */
  public void replyFromWorker(Supplier<Response> render) {
    loop.loops().control().requireCurrent();
    if (isChange()) {
      offLoop(render, this::reply);
    } else if (workers.beginRender()) {
      offLoop(render, workers::endRender, this::reply);
    } else {
      reply(Problem.unavailable("Too many answers are waiting to be written.").response());
    }
  }

  public <T> void offLoop(Supplier<T> work, Consumer<T> then) {
    offLoop(work, () -> {}, then);
  }

  /** {@code release} runs when the work is over, whether or not it succeeded. */
  <T> void offLoop(Supplier<T> work, Runnable release, Consumer<T> then) {
    workers.run(
        loop,
        work,
        result -> {
          release.run();
          attempt(() -> then.accept(result));
        },
        failure -> {
          release.run();
          fail(failure);
        });
  }

  /** Runs a step of the route, and answers with whatever it throws. */
  public void attempt(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      fail(e);
    }
  }

  public void fail(RuntimeException failure) {
    Permission inDoubt = refused;
    refused = null;
    if (inDoubt != null) {
      session
          .confirmations()
          .ofRefusal(
              () -> !may(inDoubt), isFinal -> fail(isFinal ? failure : Problem.cannotSignIn()));
      return;
    }
    Problem problem;
    if (failure instanceof Problem expected) {
      problem = expected.isForbidden() && rights().hasLapsed() ? noLongerAllowed() : expected;
    } else {
      LOG.error("A request for {} failed", String.join("/", route.path()), failure);
      problem =
          new Problem(
              Problem.Kind.INTERNAL, "This is a bug; see the node's log. The outcome is unknown.");
    }
    if (!streaming) {
      answer(problem.response(), problem);
    } else if (end() && connection != null) {
      connection.endEvents(Response.problemEvent(new String(problem.json(), UTF_8)));
    }
  }

  /**
   * True once the client has gone. The route must still answer, since that releases the body and
   * runs the {@link #whenAnswered} task.
   */
  public boolean isAbandoned() {
    return connection == null || connection.isClosing();
  }

  /**
   * Authorizes the request again and then runs {@code step}. For a long request, whose permission
   * may have been revoked since it began.
   */
  public void ifStillAllowed(Runnable step) {
    connection().admit(request(), _ -> attempt(step), this::fail);
  }

  /**
   * Sends server-sent events. Once they have been written, {@code room} is released and {@code
   * next} runs.
   */
  public void sendEvents(ByteBuf events, Reservation room, Runnable next) {
    if (!streaming && connection != null) {
      streaming = true;
      connection.beginEvents();
    }
    if (connection == null) {
      room.release();
      throw Problem.clientGone();
    }
    connection.sendEvents(events, room, () -> attempt(next));
  }

  HttpConnection connection() {
    if (connection == null) {
      throw Problem.clientGone();
    }
    return connection;
  }
}
