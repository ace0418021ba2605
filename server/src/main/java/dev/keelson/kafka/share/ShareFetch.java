package dev.keelson.kafka.share;

import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.QueueSettings;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.Countdown;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.queue.Take;
import dev.keelson.queue.Taken;
import dev.keelson.queue.directory.WorkerPoll;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.consumer.internals.ShareAcquireMode;
import org.apache.kafka.common.message.ShareFetchRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One ShareFetch: its acknowledgments, and beside them its wait for jobs.
 *
 * <p>Java's client drops its acknowledgments for a partition once it hears of a new leader. So it
 * is told of one only when it holds none of that partition's jobs. Until then it gets no more of
 * them, and this node forwards what it acknowledges.
 */
final class ShareFetch {
  private static final int MAX_BYTES = 4 << 20;
  private static final int MAX_BYTES_IF_SCARCE = 64 << 10;
  private static final long MAX_WAIT_NANOS = Nanos.seconds(60);

  /** A client asks again at once, so a fetch that could not look for jobs takes this long. */
  private static final long PAUSE_NANOS = Nanos.millis(100);

  private static final long MAX_DEBT_PAUSE_NANOS = Nanos.millis(250);

  /** Jobs wait no longer for the same request's acknowledgments, since their locks are running. */
  private static final long MAX_BEHIND_ACKNOWLEDGMENTS_NANOS = Nanos.millis(250);

  private final ShareSessions shared;
  private final ShareSession session;
  private final Call call;
  private final Loop loop;
  private final ShareFetchRequestData request;
  private final boolean closes;
  private final ShareFetchAnswer answer;
  private final Countdown parts = new Countdown(this::end);

  /** Where it looks for jobs, by partition ID. */
  private final Map<Long, SharePartition> asked = new LinkedHashMap<>();

  private @Nullable WorkerPoll poll;
  private List<Taken.Jobs> taken = List.of();
  private Loop.Timer giveBackTimer = () -> {};
  private boolean isPolling;
  private boolean isAcknowledging = true;

  ShareFetch(
      ShareSessions shared,
      ShareSession session,
      Call call,
      ShareFetchRequestData request,
      boolean closes) {
    this.shared = shared;
    this.session = session;
    this.call = call;
    this.loop = call.loop();
    this.request = request;
    this.closes = closes;
    answer = new ShareFetchAnswer(shared.routing());
  }

  void start(Map<SharePartition, Acknowledgments> acknowledgments) {
    shared
        .waiters()
        .awaitTopics(
            call,
            () ->
                session.partitions().stream().allMatch(session::exists)
                    && acknowledgments.keySet().stream().allMatch(session::exists),
            () -> {
              parts.begin();
              session.acknowledge(
                  call,
                  acknowledgments,
                  results -> {
                    results.forEach(answer::acknowledged);
                    isAcknowledging = false;
                    parts.end();
                  });
              if (!closes && request.maxRecords() > 0) {
                lookForJobs();
              }
              parts.seal();
            });
  }

  private void lookForJobs() {
    boolean redirects = false;
    for (SharePartition partition : session.partitions()) {
      ShareSession.Resolved resolved = session.resolve(call, partition);
      long id = resolved.partitionId();
      LeaderAndEpoch other = id < 0 ? null : leaderToGoTo(id);
      if (resolved.error() != Errors.NONE) {
        answer.refused(partition, resolved.error());
      } else if (other == null) {
        asked.put(id, partition);
      } else if (!session.holdsAnyIn(id)) {
        redirects |= sendAway(partition, other);
      }
    }
    if (asked.isEmpty() || shared.responses().isFull()) {
      pauseUnless(redirects);
      return;
    }
    if (session.debtNanos() > 0) {
      // The connection is not muted and the client is told of no throttle, or its acknowledgments
      // would wait too.
      pause(redirects ? 0 : Math.min(session.debtNanos(), MAX_DEBT_PAUSE_NANOS));
      return;
    }
    int maxBytes = shared.responses().isHalfFull() ? MAX_BYTES_IF_SCARCE : MAX_BYTES;
    var take =
        new Take(
            session.group,
            session.holder,
            List.copyOf(asked.keySet()),
            request.maxRecords(),
            request.shareAcquireMode() != ShareAcquireMode.RECORD_LIMIT.id(),
            Math.clamp(request.maxBytes(), 1, maxBytes),
            redirects ? 0 : waitNanos());
    parts.begin();
    isPolling = true;
    var started =
        new WorkerPoll(
            shared.directory(),
            loop,
            call.caller(),
            QueueSettings.LATEST,
            take,
            result -> call.attempt(() -> onResult(result)));
    poll = started;
    call.onRequestBehind(started::finish);
    call.onInterrupt(
        () -> {
          if (isPolling) {
            started.cancel();
            onResult(new WorkerPoll.Result(List.of(), Map.of()));
          }
        });
  }

  /**
   * Returns whether the leader is news to the client. Java 4.4 ignores a hint whose epoch it has
   * paired with this node, so a repeat has none. The client then asks for metadata.
   */
  private boolean sendAway(SharePartition partition, LeaderAndEpoch leader) {
    boolean isNews = session.sendAway(partition, leader.epoch());
    if (isNews) {
      answer.redirect(partition, leader);
    } else {
      answer.refused(partition, Errors.NOT_LEADER_OR_FOLLOWER);
    }
    return isNews;
  }

  private @Nullable LeaderAndEpoch leaderToGoTo(long partitionId) {
    Routing routing = shared.routing();
    return routing.leads(partitionId) || routing.standsInForLeader(partitionId)
        ? null
        : routing.otherLeaderOf(partitionId);
  }

  private long waitNanos() {
    return Math.clamp(Nanos.millis(request.maxWaitMs()), 0, MAX_WAIT_NANOS);
  }

  private void pauseUnless(boolean hasNews) {
    if (!hasNews) {
      pause(PAUSE_NANOS);
    }
  }

  private void pause(long nanos) {
    parts.begin();
    loop.schedule(Math.min(nanos, waitNanos()), () -> call.attempt(parts::end));
  }

  private void onResult(WorkerPoll.Result result) {
    isPolling = false;
    taken = result.jobs();
    if (isAcknowledging && !taken.isEmpty()) {
      giveBackTimer = loop.schedule(MAX_BEHIND_ACKNOWLEDGMENTS_NANOS, this::giveAllBack);
    }
    result.errors().forEach((id, error) -> answer.failed(partitionWith(id), error));
    pauseUnless(result.errors().isEmpty());
    parts.end();
  }

  private void giveAllBack() {
    taken.forEach(jobs -> Objects.requireNonNull(poll).giveBack(jobs, 0));
    taken = List.of();
  }

  private SharePartition partitionWith(long id) {
    return Objects.requireNonNull(asked.get(id));
  }

  private void end() {
    giveBackTimer.cancel();
    boolean isWanted =
        taken.isEmpty()
            || (!call.isAbandoned() && !session.isClosed() && session.mayStillRead(call));
    for (Taken.Jobs jobs : taken) {
      SharePartition partition = partitionWith(jobs.partitionId());
      // The client may have lost its right, or the stream its name, during the wait.
      Topic stream = shared.directory().cluster().metadata().topicOf(jobs.partitionId());
      if (isWanted && stream != null && session.resolve(call, partition).error() == Errors.NONE) {
        call.session().client().fetched(stream.name(), jobs.count(), jobs.sizeBytes());
        session.onSent(jobs);
        answer.add(partition, jobs);
      } else {
        Objects.requireNonNull(poll).giveBack(jobs, 0);
      }
    }
    session.chargeJobs(answer.recordBytes());
    int lockMillis = taken.isEmpty() ? session.lockMillis() : taken.getFirst().lockMillis();
    Runnable reply = () -> call.reply(answer.response(lockMillis));
    if (closes) {
      session.close(reply);
    } else {
      reply.run();
    }
  }
}
