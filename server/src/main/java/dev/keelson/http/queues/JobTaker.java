package dev.keelson.http.queues;

import dev.keelson.cluster.metadata.QueueSettings;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.door.ReservationPool.Reservation;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.HttpBudget;
import dev.keelson.http.network.Permission;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Request;
import dev.keelson.http.network.Response;
import dev.keelson.http.page.JobPage;
import dev.keelson.http.page.MessagePage;
import dev.keelson.http.routes.TopicLookup;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.window.Holder;
import dev.keelson.queue.Acknowledgment;
import dev.keelson.queue.Take;
import dev.keelson.queue.directory.QueueDirectory;
import dev.keelson.queue.directory.QueueErrors;
import dev.keelson.queue.directory.WorkerPoll;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One take over HTTP. However it ends, the jobs that are not in its answer are given back. */
final class JobTaker {
  static final int MAX_JOBS = 1_000;
  private static final long DEFAULT_WAIT_SECONDS = 20;
  private static final long MAX_WAIT_SECONDS = 60;

  private final QueueDirectory directory;
  private final TopicLookup topics;
  private final HttpBudget pages;
  private final Exchange exchange;
  private final String group;
  private final int limit;
  private final long waitNanos;
  private final Holder holder;
  private @Nullable WorkerPoll poll;
  private @Nullable Reservation room;
  private List<JobPage.Part> parts = List.of();

  /** The page that is the answer. */
  private @Nullable JobPage sent;

  JobTaker(QueueDirectory directory, TopicLookup topics, HttpBudget pages, Exchange exchange) {
    this.topics = topics;
    this.directory = directory;
    this.pages = pages;
    this.exchange = exchange;
    Request request = exchange.request();
    group = QueueProblems.checkedName(request.parameter("group"));
    limit = (int) request.parameter("limit", 1, MAX_JOBS, 1);
    waitNanos = Nanos.seconds(request.parameter("wait", 0, MAX_WAIT_SECONDS, DEFAULT_WAIT_SECONDS));
    holder = new Holder(exchange.loop().random().nextLong(), Holder.ANY_NODE);
  }

  void start() {
    exchange.require(new Permission.OnGroup(AclOperation.READ, group));
    exchange.whenAnswered(this::end);
    topics.find(exchange, this::take);
  }

  private void take(Topic stream) {
    TopicLookup.refuseInternal(stream);
    if (exchange.isAbandoned()) {
      throw Problem.clientGone();
    }
    var take =
        new Take(
            group, holder, stream.partitionIds(), limit, false, MessagePage.FULL_BYTES, waitNanos);
    var started =
        new WorkerPoll(
            directory,
            exchange.loop(),
            QueueProblems.callerOf(exchange),
            QueueSettings.EARLIEST,
            take,
            result -> exchange.attempt(() -> onResult(stream, result)));
    poll = started;
    exchange.whenAbandoned(
        () -> {
          if (parts.isEmpty()) {
            started.cancel();
            throw Problem.clientGone();
          }
        });
  }

  private void onResult(Topic stream, WorkerPoll.Result result) {
    parts =
        result.jobs().stream()
            .map(
                jobs ->
                    new JobPage.Part(
                        stream.numberOf(jobs.partitionId()),
                        jobs,
                        offset -> new Token(jobs.partitionId(), holder.id(), offset).text()))
            .toList();
    if (!topics.hasName(stream.partitionId(0), stream.name())) {
      throw TopicLookup.noSuchStream(stream.name());
    }
    for (Errors error : result.errors().values()) {
      if (QueueErrors.explain(error) != null
          || QueueErrors.explainPassing(error) != null
          || result.errors().size() == stream.partitions()) {
        throw QueueProblems.of(error);
      }
    }
    render(JobPage.usualRoomFor(parts));
  }

  private void render(long roomBytes) {
    releaseRoom();
    room = pages.tryReserve(JobPage.storedBytes(parts) + roomBytes);
    if (room == null) {
      throw Problem.unavailable("This node has too many pages unread.");
    }
    List<JobPage.Part> all = parts;
    int lockMillis =
        all.isEmpty()
            ? QueueSettings.of(directory.cluster().metadata(), group).lockMillis()
            : all.getFirst().jobs().lockMillis();
    Supplier<JobPage> work = () -> new JobPage(all, lockMillis, roomBytes);
    if (JobPage.isQuickToRender(all)) {
      onRendered(work.get(), roomBytes);
    } else {
      exchange.offLoop(work, page -> onRendered(page, roomBytes));
    }
  }

  private void onRendered(JobPage page, long roomBytes) {
    if (exchange.isAbandoned()) {
      throw Problem.clientGone();
    }
    exchange.requireStillAllowed();
    JobPage.Unreadable obstacle = page.obstacle();
    if (obstacle != null) {
      throw refusalOf(obstacle);
    } else if (page.neededBytes() > roomBytes) {
      render(page.neededBytes());
      return;
    }
    sent = page;
    exchange
        .session()
        .client()
        .fetched(
            exchange.request().name(),
            page.jobs(),
            page.jobs() == 0 ? 0 : page.text().readableBytes());
    Reservation held = Objects.requireNonNull(room);
    room = null;
    held.shrinkTo(page.heldBytes());
    exchange.reply(new Response(HttpResponseStatus.OK, Response.JSON, page.text()), held);
  }

  /** This delivery counts, so that the job comes to be a dead letter, and holds up no other. */
  private Problem refusalOf(JobPage.Unreadable job) {
    long partitionId = job.part().jobs().partitionId();
    var release = new Acknowledgment(job.offset(), job.offset(), Acknowledgment.Kind.RELEASE);
    directory.queues().acknowledge(group, partitionId, holder, List.of(release), _ -> {});
    Objects.requireNonNull(poll).giveBack(job.part().jobs(), job.offset() + 1);
    parts = parts.stream().filter(part -> part.partition() != job.part().partition()).toList();
    return new Problem(
        Problem.Kind.UNREADABLE_BATCH,
        "HTTP cannot serve the job at offset %d of partition %d: %s. It has been released."
            .formatted(job.offset(), job.part().partition(), job.why()));
  }

  private void end() {
    releaseRoom();
    for (int i = 0; i < parts.size(); i++) {
      Objects.requireNonNull(poll)
          .giveBack(parts.get(i).jobs(), sent == null ? 0 : sent.firstLeftOut(i));
    }
  }

  private void releaseRoom() {
    if (room != null) {
      room.release();
      room = null;
    }
  }
}
