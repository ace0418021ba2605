package dev.keelson.chaos.queue;

import static dev.keelson.chaos.queue.Plan.oneIn;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.chaos.ChaosClient;
import dev.keelson.chaos.ChaosCluster;
import dev.keelson.chaos.ChaosCluster.Reply;
import dev.keelson.chaos.ClientHistory;
import dev.keelson.chaos.HttpCaller;
import dev.keelson.chaos.Promise;
import dev.keelson.chaos.queue.QueueRecord.Ack;
import dev.keelson.chaos.queue.QueueRecord.Delivery;
import dev.keelson.chaos.queue.QueueRecord.Door;
import dev.keelson.chaos.queue.QueueRecord.Failure;
import dev.keelson.chaos.queue.QueueRecord.Outcome;
import dev.keelson.chaos.queue.QueueRecord.Place;
import dev.keelson.chaos.queue.QueueRecord.Verb;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A worker that sends each call to another node. Jobs on which it hangs are put aside, and
 * acknowledged when their locks have ended. It also tries tokens that are used or wrong.
 */
final class HttpWorker extends ChaosClient {
  private static final int ATTEMPTS = 20;
  private static final Set<Integer> TO_REPEAT = Set.of(0, 503, 504);

  private record Held(Delivery delivery, String token) {}

  private record Postponed(List<Held> jobs, Verb verb, long dueNanos) {}

  private final String group;
  private final QueueRecord record;
  private final HttpCaller http;
  private final Queue<Postponed> postponed = new ArrayDeque<>();

  HttpWorker(
      String name, String group, ChaosCluster cluster, ClientHistory history, QueueRecord record) {
    super(name, cluster, history);
    this.group = group;
    this.record = record;
    http = new HttpCaller(cluster);
    history.progressed(group + " over HTTP", 0);
  }

  @Override
  protected void step() {
    while (!postponed.isEmpty() && postponed.element().dueNanos() < history.nanos()) {
      Postponed late = postponed.remove();
      acknowledge(late.jobs(), late.verb());
    }
    List<Held> jobs = take();
    if (!jobs.isEmpty() && jobs.stream().noneMatch(job -> Plan.kills(job.delivery().job()))) {
      work(jobs);
    }
    rest(20);
  }

  private List<Held> take() {
    long askedNanos = history.nanos();
    Reply reply =
        post(
            "/v1/streams/%s/take?group=%s&limit=%d&wait=%d"
                .formatted(QueueWorkload.JOBS, group, oneIn(3) ? 1 : 20, oneIn(3) ? 0 : 1),
            "",
            Set.of(200));
    var jobs = new ArrayList<Held>();
    for (JsonNode job : reply.body().path("jobs")) {
      var delivery =
          new Delivery(
              group,
              name,
              Door.HTTP,
              job.path("value").asText(),
              new Place(job.path("partition").asInt(), job.path("offset").asLong()),
              job.path("delivery").asInt(),
              askedNanos,
              history.nanos());
      record.deliveries.add(delivery);
      jobs.add(new Held(delivery, job.path("token").asText()));
    }
    return jobs;
  }

  private void work(List<Held> jobs) {
    if (oneIn(10)) {
      forge(jobs.getFirst());
    }
    if (oneIn(10)) {
      acknowledge(jobs, Verb.RENEW);
    }
    if (oneIn(30)) {
      // Just before the lock ends, as it does, or when another worker has the job.
      postpone(jobs, oneIn(2) ? Verb.RENEW : anyVerb());
      postpone(jobs, Verb.ACCEPT);
      return;
    }
    jobs.stream()
        .collect(groupingBy(job -> Plan.verbFor(job.delivery().job())))
        .forEach((verb, some) -> acknowledge(some, verb));
    if (oneIn(10)) {
      acknowledge(jobs, anyVerb());
    }
  }

  private void postpone(List<Held> jobs, Verb verb) {
    double locks = ThreadLocalRandom.current().nextDouble(0.7, 1.5);
    long dueNanos = history.nanos() + (long) (locks * QueueWorkload.LOCK.toNanos());
    postponed.add(new Postponed(jobs, verb, dueNanos));
  }

  private static Verb anyVerb() {
    return Verb.values()[ThreadLocalRandom.current().nextInt(Verb.values().length)];
  }

  /** Sends the token with another last digit, or to the other group. */
  private void forge(Held job) {
    String token = job.token();
    String altered = token.substring(0, token.length() - 1) + (token.endsWith("1") ? "2" : "1");
    if (oneIn(2)) {
      send(group, List.of(new Held(job.delivery(), altered)), anyVerb(), true);
    } else {
      send(QueueWorkload.otherThan(group), List.of(job), anyVerb(), true);
    }
  }

  private void acknowledge(List<Held> jobs, Verb verb) {
    send(group, jobs, verb, false);
  }

  /** Repeats the call as the guide says. A 409 may then mean that an earlier attempt worked. */
  private void send(String toGroup, List<Held> jobs, Verb verb, boolean isForged) {
    String path = "/v1/queues/" + toGroup + "/" + verb.name().toLowerCase(Locale.ROOT);
    long sentNanos = history.nanos();
    List<Held> left = jobs;
    for (int attempt = 1; !left.isEmpty(); attempt++) {
      String body =
          left.stream().map(Held::token).collect(joining("\",\"", "{\"tokens\":[\"", "\"]}"));
      long attemptNanos = history.nanos();
      Reply reply = post(path, body, Set.of(204, 409));
      if (TO_REPEAT.contains(reply.status())) {
        record.failures.add(new Failure(reply.status(), attemptNanos, history.nanos()));
      }
      var again = new ArrayList<Held>();
      for (Held job : left) {
        Outcome outcome = Outcome.UNKNOWN;
        if (hasWorked(reply, job)) {
          outcome = Outcome.DONE;
          history.progressed(group + " over HTTP", sentNanos);
        } else if (reply.status() == 409 && attempt == 1) {
          outcome = Outcome.REFUSED;
        } else if (reply.status() != 409 && attempt < ATTEMPTS) {
          again.add(job);
          continue;
        }
        record.acks.add(
            new Ack(job.delivery(), verb, isForged, sentNanos, history.nanos(), outcome));
      }
      left = again;
      rest(left.isEmpty() ? 0 : 20);
    }
  }

  private static boolean hasWorked(Reply reply, Held job) {
    JsonNode failed = reply.body().path("failedTokens");
    return reply.status() == 204
        || (failed.isArray()
            && failed.valueStream().noneMatch(token -> token.asText().equals(job.token())));
  }

  private Reply post(String path, String body, Set<Integer> finalStatuses) {
    Reply reply = http.send("POST", path, body);
    if (!finalStatuses.contains(reply.status()) && !TO_REPEAT.contains(reply.status())) {
      history.breach(Promise.NO_FATAL_ERROR, name + " is told " + reply + " of " + path);
    }
    return reply;
  }

  @Override
  protected void finish() {}
}
