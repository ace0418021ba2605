package dev.keelson.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An admitted request, and the means to answer it: once, or with a stream of events. Answers to a
 * client that has gone are dropped.
 */
final class Exchange {
  private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);

  private final HttpConnection connection;
  private final Workers workers;
  private final Request request;
  private final String user;
  private byte[] body;
  private Runnable onAnswer = () -> {};
  private boolean streaming;
  private boolean answered;

  Exchange(HttpConnection connection, Workers workers, Request request, String user, byte[] body) {
    this.connection = connection;
    this.workers = workers;
    this.request = request;
    this.user = user;
    this.body = body;
  }

  Request request() {
    return request;
  }

  String user() {
    return user;
  }

  byte[] body() {
    return body;
  }

  /** Gives the body's memory back before the answer, which may be long in coming. */
  void dropBody() {
    body = new byte[0];
    connection.releaseBody();
  }

  void whenAnswered(Runnable task) {
    onAnswer = task;
  }

  void reply(Response response) {
    if (!answered) {
      answered = true;
      onAnswer.run();
      connection.reply(response);
    }
  }

  /**
   * Makes the answer to a question off the loop, unless too many are waiting. {@code render} must
   * use nothing that the loop changes.
   */
  void replyFromWorker(Supplier<Response> render) {
    if (workers.beginRender()) {
      offLoop(render, workers::endRender, this::reply);
    } else {
      reply(Problem.unavailable("Too many answers are waiting to be written.").response());
    }
  }

  <T> void offLoop(Supplier<T> work, Consumer<T> then) {
    offLoop(work, () -> {}, then);
  }

  /** {@code release} runs when the work is over, whether or not it succeeded. */
  <T> void offLoop(Supplier<T> work, Runnable release, Consumer<T> then) {
    workers.run(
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
  void attempt(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      fail(e);
    }
  }

  void fail(RuntimeException failure) {
    Problem problem;
    if (failure instanceof Problem expected) {
      problem = expected;
    } else {
      LOG.error("A request for {} failed", String.join("/", request.route().path()), failure);
      problem =
          new Problem(
              Problem.Kind.INTERNAL, "This is a bug; see the node's log. The outcome is unknown.");
    }
    if (!streaming) {
      reply(problem.response());
    } else if (!answered) {
      answered = true;
      onAnswer.run();
      String event = "event: problem\ndata: " + new String(problem.json(), UTF_8) + "\n\n";
      connection.endEvents(event.getBytes(UTF_8));
    }
  }

  /** True once the client has gone. A route that holds a body or a place must still answer. */
  boolean isAbandoned() {
    return connection.isClosing();
  }

  /** Asks the gate again, for a request that may have outlasted its permission. */
  void ifStillAllowed(Runnable step) {
    connection.admit(request, _ -> attempt(step), this::fail);
  }

  /** Sends server-sent events. {@code next} runs once they have left. */
  void sendEvents(byte[] events, Runnable next) {
    if (!streaming) {
      streaming = true;
      connection.beginEvents();
    }
    connection.sendEvents(events, () -> attempt(next));
  }
}
