package dev.keelson.mqtt.deliver;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Puts one question to many partitions, a few at a time. */
final class PartitionSurvey<T> {
  /** The answer is empty if the partition cannot give one now. It may come on any loop. */
  interface Question<T> {
    void ask(long partitionId, Consumer<Optional<T>> answer);
  }

  private static final int AT_ONCE = 64;
  private static final long RETRY_NANOS = Nanos.millis(25);

  private final Sources sources;
  private final Loop loop;
  private final Iterator<Long> unasked;
  private final Runnable onOver;
  private final NavigableMap<Long, T> answers = new ConcurrentSkipListMap<>();
  private final Question<T> question;
  private final long deadlineNanos;
  private int open;
  private volatile boolean isCancelled;

  private PartitionSurvey(
      Sources sources,
      Collection<Long> partitionIds,
      Question<T> question,
      long patienceNanos,
      Consumer<PartitionSurvey<T>> done) {
    this.sources = sources;
    this.question = question;
    onOver = () -> done.accept(this);
    loop = sources.loops().current();
    unasked = List.copyOf(partitionIds).iterator();
    deadlineNanos = loop.nanos() + patienceNanos;
  }

  /** Asks each partition at least once. {@code done} runs on {@code home}. */
  static <T> PartitionSurvey<T> run(
      Sources sources,
      Collection<Long> partitionIds,
      Question<T> question,
      long patienceNanos,
      Executor home,
      Consumer<PartitionSurvey<T>> done) {
    var survey =
        new PartitionSurvey<T>(
            sources,
            partitionIds,
            question,
            patienceNanos,
            over -> home.execute(() -> done.accept(over)));
    survey.goOn();
    return survey;
  }

  /** The answers that have come since the last call. Any loop may ask. */
  Map<Long, T> takeFound() {
    var found = new TreeMap<Long, T>();
    for (Map.Entry<Long, T> each; (each = answers.pollFirstEntry()) != null; ) {
      found.put(each.getKey(), each.getValue());
    }
    return found;
  }

  /** Any loop may call. */
  void cancel() {
    isCancelled = true;
  }

  private void goOn() {
    while (open < AT_ONCE && unasked.hasNext() && !isCancelled) {
      open++;
      ask(unasked.next());
    }
    if (open == 0) {
      onOver.run();
    }
  }

  private void ask(long partitionId) {
    question.ask(partitionId, answer -> loop.execute(() -> take(partitionId, answer)));
  }

  private void take(long partitionId, Optional<T> answer) {
    if (answer.isPresent()) {
      answers.put(partitionId, answer.get());
    } else if (loop.nanos() < deadlineNanos
        && sources.cluster().metadata().topicOf(partitionId) != null) {
      loop.schedule(RETRY_NANOS, () -> ask(partitionId));
      return;
    }
    open--;
    goOn();
  }
}
