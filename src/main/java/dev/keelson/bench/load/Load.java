package dev.keelson.bench.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.keelson.bench.load.Reader.Habit;
import dev.keelson.bench.result.Findings;
import dev.keelson.bench.result.Result;
import dev.keelson.bench.result.Result.StreamSeen;
import dev.keelson.bench.result.Second;
import dev.keelson.bench.result.Workload;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a job through its phases: connect, offer, wait for the answers, wait for the reads, audit.
 * Producers are dealt over the timed lanes, so even a single stream can use every thread. Consumers
 * that are far behind have lanes of their own, or their work would be measured as the nodes' delay.
 */
final class Load {
  private static final int POLL_MILLIS = 50;

  private final Job job;
  private final Workload workload;
  private final List<ClientLoop> lanes = new ArrayList<>();
  private final List<ClientLoop> timedLanes;
  private final Map<ClientLoop, List<Target>> readTargets = new HashMap<>();
  private final Map<ClientLoop, List<Reader>> readers = new HashMap<>();
  private final Map<Integer, List<LoadProducer>> producersByStream = new HashMap<>();

  Load(Job job) throws IOException {
    this.job = job;
    this.workload = job.workload();
    var sockets = new Sockets(job.clients());
    var random = new SplittableRandom(Payloads.mix(job.seed() + job.targets().getFirst().index()));
    EventLoopGroup loops = Sockets.eventLoops(2 * job.threads());
    List<List<Target>> parts = Target.split(job.targets(), job.threads());
    for (int i = 0; i < 2 * job.threads(); i++) {
      var lane = new ClientLoop(job, loops.next(), sockets, random.split());
      lanes.add(lane);
      readTargets.put(lane, parts.get(i % parts.size()));
    }
    timedLanes = lanes.subList(0, job.threads());
    int dealt = 0;
    for (Target target : job.targets()) {
      var producers = new ArrayList<LoadProducer>();
      producersByStream.put(target.index(), producers);
      for (int number = 0; number < target.producers(); number++) {
        ClientLoop lane = timedLanes.get(dealt++ % timedLanes.size());
        Sender sender =
            switch (job.protocol()) {
              case KAFKA -> {
                producers.add(new LoadProducer(lane, target, number));
                yield producers.getLast();
              }
              case ECHO -> new EchoClient(lane, target);
            };
        lane.add(sender, target.rate() / target.producers());
      }
    }
  }

  void connect() throws IOException, InterruptedException {
    onEachLane(ClientLoop::connectSenders);
    long missing = awaitZero(() -> sum(ClientLoop::sendersNotReady));
    if (missing > 0) {
      throw new IOException(
          "%d of %d producers could not connect: %s. Check the addresses, and the limits on open files."
              .formatted(missing, job.producers(), tick(0).sofar().errors()));
    }
    for (int i = 0; i < job.clients().readers().live(); i++) {
      startReaders(Habit.LIVE);
    }
  }

  Result run(long startEpochMillis, Consumer<Tick> progress) throws InterruptedException {
    var untilStart = Duration.between(Instant.now(), Instant.ofEpochMilli(startEpochMillis));
    long origin = System.nanoTime() + untilStart.toNanos();
    onEachLane(lane -> lane.startAt(origin));
    Duration cpuAfterWarmup = cpuTime();
    for (int i = 0; i < workload.totalSeconds(); i++) {
      sleepUntil(origin + SECONDS.toNanos(i));
      int second = i - workload.warmupSeconds();
      if (second == 0) {
        cpuAfterWarmup = cpuTime();
      }
      startReadersIf(second, job.clients().readers().replayAtSecond(), Habit.REPLAYING);
      startReadersIf(second, job.clients().readers().stallAtSecond(), Habit.STALLED);
      sleepUntil(origin + SECONDS.toNanos(i) + MILLISECONDS.toNanos(Tick.DELAY_MILLIS));
      if (i > 0) {
        progress.accept(tick(i - 1));
      }
    }
    long end = origin + SECONDS.toNanos(workload.totalSeconds());
    sleepUntil(end);
    double cpuSeconds = cpuTime().minus(cpuAfterWarmup).toMillis() / 1e3;
    sleepUntil(end + MILLISECONDS.toNanos(Tick.DELAY_MILLIS));
    progress.accept(tick(workload.totalSeconds() - 1));

    while (sum(lane -> lane.isOffering() ? 1 : 0) > 0) {
      Thread.sleep(POLL_MILLIS);
    }
    awaitZero(() -> sum(lane -> lane.tally().waiting()));
    onEachLane(ClientLoop::stopSenders);
    audit();
    return result(startEpochMillis, cpuSeconds);
  }

  private void audit() throws InterruptedException {
    var receipts = new HashMap<Integer, List<AckedOffsets>>();
    producersByStream.forEach(
        (index, producers) ->
            receipts.put(index, producers.stream().map(LoadProducer::receipts).toList()));
    if (job.clients().readers().reread()) {
      startReaders(Habit.REPLAYING);
    }
    ToLongFunction<Cursor> unread =
        cursor -> cursor.unread(receipts.getOrDefault(cursor.target().index(), List.of()));
    awaitZero(() -> sum(lane -> cursors(lane).mapToLong(unread).sum()));
    onEachLane(
        lane ->
            cursors(lane)
                .forEach(c -> c.settle(receipts.getOrDefault(c.target().index(), List.of()))));
  }

  private Result result(long startEpochMillis, double cpuSeconds) {
    var timeline = Stream.generate(Second::new).limit(workload.totalSeconds()).toList();
    var findings = new Findings();
    var changes = new HashMap<Integer, Integer>();
    onEachLane(
        lane -> {
          for (int i = 0; i < timeline.size(); i++) {
            timeline.get(i).add(lane.tally().timeline().get(i));
          }
          findings.add(lane.tally().findings());
          cursors(lane)
              .forEach(c -> changes.merge(c.target().index(), c.leaderChanges(), Math::max));
        });
    var streams =
        job.targets().stream()
            .map(
                t -> new StreamSeen(t.index(), job.exposure(t), changes.getOrDefault(t.index(), 0)))
            .toList();
    var cost = new Result.Cost(cpuSeconds, 0, 0);
    return new Result(workload, job.watches(), startEpochMillis, streams, timeline, findings, cost);
  }

  private Tick tick(int index) {
    var second = new Second();
    onEachLane(lane -> second.add(lane.tally().timeline().get(index)));
    return new Tick(index - workload.warmupSeconds(), second, sum(lane -> lane.tally().waiting()));
  }

  private void startReadersIf(int second, @Nullable Integer atSecond, Habit habit) {
    if (atSecond != null && atSecond == second) {
      startReaders(habit);
    }
  }

  private void startReaders(Habit habit) {
    onEachLane(
        lane -> {
          if (timedLanes.contains(lane) != (habit == Habit.LIVE)) {
            return;
          }
          var reader = new Reader(lane, readTargets.getOrDefault(lane, List.of()), habit);
          List<Reader> others = readers.computeIfAbsent(lane, _ -> new ArrayList<>());
          if (others.isEmpty()) {
            reader.cursors().forEach(Cursor::countLeaderChanges);
          }
          others.add(reader);
          reader.start();
        });
  }

  private Stream<Cursor> cursors(ClientLoop lane) {
    return readers.getOrDefault(lane, List.of()).stream()
        .filter(reader -> reader.habit() != Habit.STALLED)
        .flatMap(reader -> reader.cursors().stream());
  }

  /** Waits while work remains and keeps shrinking, and returns how much was left. */
  private long awaitZero(LongSupplier remaining) throws InterruptedException {
    long least = Long.MAX_VALUE;
    long deadline = 0;
    while (true) {
      long left = remaining.getAsLong();
      if (left < least) {
        least = left;
        deadline = System.nanoTime() + SECONDS.toNanos(job.clients().patienceSeconds());
      }
      if (left == 0 || System.nanoTime() - deadline > 0) {
        return left;
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  private long sum(ToLongFunction<ClientLoop> figure) {
    return lanes.stream().mapToLong(lane -> on(lane, () -> figure.applyAsLong(lane))).sum();
  }

  private void onEachLane(Consumer<ClientLoop> action) {
    lanes.forEach(lane -> lane.loop().submit(() -> action.accept(lane)).syncUninterruptibly());
  }

  private static long on(ClientLoop lane, Callable<Long> question) {
    return lane.loop().submit(question).syncUninterruptibly().getNow();
  }

  private static void sleepUntil(long nanoTime) throws InterruptedException {
    NANOSECONDS.sleep(nanoTime - System.nanoTime());
  }

  private static Duration cpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
  }
}
