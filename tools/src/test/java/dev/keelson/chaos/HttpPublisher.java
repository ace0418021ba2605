package dev.keelson.chaos;

import dev.keelson.chaos.ChaosCluster.Reply;
import dev.keelson.chaos.ClientHistory.Answer;
import dev.keelson.local.LocalNode;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A scanner that publishes over HTTP under its own name, to any node. It takes a refusal at its
 * word, and gives that sequence number to another message. Now and then it repeats a saved one.
 */
final class HttpPublisher extends ChaosClient {
  private final int stream;
  private LocalNode node;
  private int sequence;
  private long message;
  private long sentNanos;

  /** Whether an attempt at this message has gone unanswered. */
  private boolean inDoubt;

  HttpPublisher(int stream, ChaosCluster cluster, ClientHistory history) {
    super("device-" + stream, cluster, history);
    this.stream = stream;
    node = cluster.anyMember();
    progressed(name, stream, 0);
  }

  @Override
  protected void step() {
    if (!inDoubt) {
      message = history.newMessage();
      sentNanos = history.nanos();
    }
    Reply reply = post();
    if (reply.status() == 200) {
      saved(reply);
    } else if (reply.status() == 0 || reply.status() == 504) {
      inDoubt = true;
    } else if (!inDoubt) {
      record(Answer.REFUSED, ClientHistory.NO_OFFSET);
    }
    if (reply.status() != 200 || ThreadLocalRandom.current().nextInt(50) == 0) {
      node = cluster.anyMember();
    }
    rest(30);
  }

  private void saved(Reply reply) {
    if (reply.body().path("duplicate").asBoolean() && !inDoubt) {
      history.breach(Promise.DUPLICATE_IS_TRUE, name + " is told " + reply + " of a new message");
    }
    record(Answer.SAVED, reply.body().path("offset").asLong(ClientHistory.NO_OFFSET));
    progressed(name, stream, sentNanos);
    if (inDoubt || ThreadLocalRandom.current().nextInt(10) == 0) {
      node = cluster.anyMember();
      Reply again = post();
      if (again.status() == 200
          && !(again.body().path("duplicate").asBoolean()
              && again.body().path("offset").equals(reply.body().path("offset")))) {
        history.breach(Promise.DUPLICATE_IS_TRUE, name + " is told " + reply + ", then " + again);
      }
    }
    inDoubt = false;
    sequence++;
  }

  private Reply post() {
    // Some give up while their request is still on its way, and so race with their own retry.
    Duration patience =
        ThreadLocalRandom.current().nextInt(4) == 0 ? Duration.ofMillis(40) : TIMEOUT;
    String path = "/v1/streams/" + ChaosCluster.TOPIC + "/messages?partition=" + stream;
    Reply reply =
        cluster.send(
            HttpRequest.newBuilder(node.httpUri(path))
                .header("Producer-Id", name)
                .header("Sequence", String.valueOf(sequence))
                .POST(BodyPublishers.ofByteArray(ChaosMessage.bytes(message)))
                .timeout(patience)
                .build());
    int status = reply.status();
    if (status != 0 && status != 200 && status != 503 && status != 504) {
      history.breach(Promise.NO_FATAL_ERROR, name + " at " + sequence + " is told " + reply);
    }
    return reply;
  }

  private void record(Answer answer, long offset) {
    history.publishes.add(
        new ClientHistory.Publish(
            message, stream, name, sentNanos, history.nanos(), answer, offset));
  }

  @Override
  protected void finish() {
    if (inDoubt) {
      record(Answer.UNKNOWN, ClientHistory.NO_OFFSET);
    }
  }
}
