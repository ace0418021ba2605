package dev.keelson.chaos;

import dev.keelson.chaos.ChaosCluster.Reply;
import dev.keelson.chaos.StreamRecord.Answer;
import dev.keelson.local.LocalNode;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A scanner that publishes over HTTP under its own name, to any node. It takes a refusal at its
 * word, and gives that sequence number to another message. Now and then it repeats a saved one.
 */
final class HttpPublisher extends StreamClient {
  private final int partition;
  private LocalNode node;
  private int sequence;
  private long message;
  private long sentNanos;
  private long savedNanos;

  /** The device's name in the record, which changes whenever it is told of a gap. */
  private String life;

  /** Whether an attempt at this message has gone unanswered. */
  private boolean inDoubt;

  HttpPublisher(int partition, ChaosCluster cluster, ClientHistory history, StreamRecord stream) {
    super("device-" + partition, cluster, history, stream);
    this.partition = partition;
    node = cluster.anyMember();
    life = name;
    stream.unbrokenProducers.add(life);
    progressed(name, partition, 0);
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
    } else if (reply.status() == 409) {
      record(inDoubt ? Answer.UNKNOWN : Answer.REFUSED, StreamRecord.NO_OFFSET);
      renumber(reply);
    } else if (!inDoubt) {
      record(Answer.REFUSED, StreamRecord.NO_OFFSET);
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
    record(Answer.SAVED, reply.body().path("offset").asLong(StreamRecord.NO_OFFSET));
    progressed(name, partition, sentNanos);
    savedNanos = sentNanos;
    if (inDoubt || ThreadLocalRandom.current().nextInt(10) == 0) {
      node = cluster.anyMember();
      Reply again = post();
      if (again.status() == 409) {
        renumber(again);
        return;
      }
      if (again.status() == 200
          && !(again.body().path("duplicate").asBoolean()
              && again.body().path("offset").equals(reply.body().path("offset")))
          && !history.excusesByLossSince(
              sentNanos, "a device repeated a message that was given up")) {
        history.breach(Promise.DUPLICATE_IS_TRUE, name + " is told " + reply + ", then " + again);
      }
    }
    inDoubt = false;
    sequence++;
  }

  /** A gap can name a number that is still used, and the next answer then says where to go on. */
  private void renumber(Reply refusal) {
    sequence = refusal.body().path(refusal.body().has("expected") ? "expected" : "next").asInt();
    inDoubt = false;
    life = name + " after " + message;
    stream.unbrokenProducers.add(life);
  }

  private Reply post() {
    // Some give up while their request is still on its way, and so race with their own retry.
    Duration patience =
        ThreadLocalRandom.current().nextInt(4) == 0 ? Duration.ofMillis(40) : TIMEOUT;
    String path = "/v1/streams/" + stream.topic + "/messages?partition=" + partition;
    Reply reply =
        cluster.send(
            HttpRequest.newBuilder(node.httpUri(path))
                .header("Producer-Id", name)
                .header("Sequence", String.valueOf(sequence))
                .POST(BodyPublishers.ofByteArray(ChaosMessage.bytes(message)))
                .timeout(patience)
                .build());
    int status = reply.status();
    boolean isGap =
        status == 409
            && history.excusesByLossSince(
                savedNanos, "a device was told " + reply.body().path("type").asText());
    if (status != 0 && status != 200 && status != 503 && status != 504 && !isGap) {
      history.breach(Promise.NO_FATAL_ERROR, name + " at " + sequence + " is told " + reply);
    }
    return reply;
  }

  private void record(Answer answer, long offset) {
    stream.publishes.add(
        new StreamRecord.Publish(
            message, partition, life, sentNanos, history.nanos(), answer, offset));
  }

  @Override
  protected void finish() {
    if (inDoubt) {
      record(Answer.UNKNOWN, StreamRecord.NO_OFFSET);
    }
  }
}
