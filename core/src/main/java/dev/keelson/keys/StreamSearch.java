package dev.keelson.keys;

import dev.keelson.cluster.metadata.Topic;
import dev.keelson.keys.KeyAnswer.Certainty;
import dev.keelson.loop.Loop;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.Nanos;
import dev.keelson.record.Home;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** One call's search of a stream: it asks the partitions, and puts their messages in one order. */
final class StreamSearch {
  private static final int AT_ONCE = 32;
  private static final long AWAIT_ROOM_NANOS = Nanos.seconds(10);
  private static final long LOOK_FOR_ROOM_NANOS = Nanos.millis(20);

  private static final Comparator<PartitionAnswer> BY_FIRST =
      Comparator.comparing(answer -> answer.messages().getFirst(), KeyMessage.AGE);

  private final Loop loop;
  private final BiConsumer<PartitionQuestion, Consumer<PartitionAnswer>> leaders;
  private final MemoryAccount.Share share;
  private final Topic topic;
  private final SortedSet<Integer> spreads;
  private final KeyQuestion question;
  private final @Nullable KeyCursor cursor;
  private final Consumer<KeyAnswer> done;
  private final long awaitRoomUntilNanos;
  private final Queue<Integer> unasked = new ArrayDeque<>();

  /** The partitions whose messages found no room here. They are asked again once there is some. */
  private final Queue<Integer> crowdedOut = new ArrayDeque<>();

  private final NavigableMap<Integer, PartitionAnswer> answers = new TreeMap<>();
  private long deadlineNanos;
  private int awaited;
  private long heldBytes;

  StreamSearch(
      Loop loop,
      BiConsumer<PartitionQuestion, Consumer<PartitionAnswer>> leaders,
      MemoryAccount.Share share,
      Topic topic,
      SortedSet<Integer> spreads,
      KeyQuestion question,
      @Nullable KeyCursor cursor,
      Consumer<KeyAnswer> done) {
    this.loop = loop;
    this.leaders = leaders;
    this.share = share;
    this.topic = topic;
    this.spreads = spreads;
    this.question = cursor == null ? question : question.resumed();
    this.cursor = cursor;
    this.done = done;
    deadlineNanos = loop.nanos() + KeyReads.BUDGET_NANOS;
    awaitRoomUntilNanos = loop.nanos() + AWAIT_ROOM_NANOS;
  }

  void begin(List<Integer> partitions) {
    unasked.addAll(partitions);
    askMore();
  }

  private SearchProgress progressBefore(int partition) {
    return cursor == null ? SearchProgress.NONE : cursor.in(partition);
  }

  private void askMore() {
    while (awaited < AT_ONCE && !unasked.isEmpty()) {
      int partition = unasked.remove();
      SearchProgress progress = progressBefore(partition);
      long leftNanos = deadlineNanos - loop.nanos();
      if (leftNanos < -PartitionSearch.OVERTIME_NANOS) {
        answers.put(partition, PartitionAnswer.unavailable(progress));
        continue;
      }
      awaited++;
      leaders.accept(
          new PartitionQuestion(
              topic.partitionId(partition),
              question,
              progress,
              Math.max(0, leftNanos),
              !topic.earlierCounts().isEmpty()),
          answer -> loop.execute(() -> received(partition, answer)));
    }
    if (awaited == 0 && !crowdedOut.isEmpty()) {
      awaitRoom();
    } else if (awaited == 0) {
      share.charge(-heldBytes);
      done.accept(question.wantsLatest() ? latest() : page());
    }
  }

  /** A search that holds messages always has room, so that some search can end. */
  private boolean hasRoom() {
    return heldBytes > 0 || !share.isFull();
  }

  private void awaitRoom() {
    if (hasRoom() || loop.nanos() >= awaitRoomUntilNanos) {
      unasked.addAll(crowdedOut);
      crowdedOut.clear();
      deadlineNanos = loop.nanos() + KeyReads.BUDGET_NANOS;
      askMore();
    } else {
      loop.schedule(loop.random().nextLong(LOOK_FOR_ROOM_NANOS), this::awaitRoom);
    }
  }

  private void received(int partition, PartitionAnswer answer) {
    awaited--;
    if (answer.messages().isEmpty()) {
      answers.put(partition, answer);
    } else if (hasRoom()) {
      answers.put(partition, answer);
      dropWhatCannotBeSent();
    } else if (loop.nanos() < awaitRoomUntilNanos) {
      crowdedOut.add(partition);
    } else {
      answers.put(partition, PartitionAnswer.unavailable(progressBefore(partition)));
    }
    askMore();
  }

  /** Keeps the messages that are sent first, up to a few pages. The next call finds the rest. */
  private void dropWhatCannotBeSent() {
    long keptBytes = 0;
    for (PartitionAnswer each : withMessages()) {
      if (keptBytes <= 2L * PartitionSearch.PAGE_BYTES) {
        keptBytes += each.heapBytes();
      } else {
        answers.put(each.messages().getFirst().partition(), each.withoutContents());
      }
    }
    share.charge(keptBytes - heldBytes);
    heldBytes = keptBytes;
  }

  /** The one whose message is sent first comes first. */
  private List<PartitionAnswer> withMessages() {
    return answers.values().stream()
        .filter(each -> !each.messages().isEmpty())
        .sorted(question.wantsLatest() ? BY_FIRST.reversed() : BY_FIRST)
        .toList();
  }

  private KeyAnswer latest() {
    List<KeyMessage> lasts =
        withMessages().stream().map(each -> each.messages().getFirst()).toList();
    if (lasts.isEmpty() || gravest().getValue().ending() != Ending.COMPLETE) {
      return answer(List.of(), Certainty.IF_KEY_STAYED, Ending.COMPLETE, progresses());
    }
    return answer(lasts, certaintyOf(lasts), Ending.COMPLETE, progresses());
  }

  private Certainty certaintyOf(List<KeyMessage> lasts) {
    if (lasts.size() > 1 || homeMayHaveForgotten(lasts.getFirst())) {
      return Certainty.AMBIGUOUS;
    }
    boolean areOthersWhole =
        answers.size() == topic.partitions()
            && answers.values().stream()
                .allMatch(each -> each.isWhole() || !each.messages().isEmpty());
    return areOthersWhole ? Certainty.CERTAIN : Certainty.IF_KEY_STAYED;
  }

  /**
   * If added partitions have moved the key, retention or compaction may have removed a later
   * message or a tombstone from a newer home, and left this one behind.
   */
  private boolean homeMayHaveForgotten(KeyMessage only) {
    byte[] key = Utils.toArray(question.key());
    return spreads.stream()
        .map(spread -> Home.of(key, spread).partition())
        .dropWhile(home -> home != only.partition())
        .filter(home -> home != only.partition())
        .map(answers::get)
        .anyMatch(
            home -> home != null && (topic.settings().compacts() || home.progress().from() > 0));
  }

  /**
   * Merges the partitions' messages. It stops where one has run out of messages but may have more,
   * since those could be the next.
   */
  private KeyAnswer page() {
    var rests = new PriorityQueue<>(BY_FIRST);
    rests.addAll(withMessages());
    boolean isOrderKnown =
        answers.values().stream()
            .allMatch(each -> each.ending() == Ending.COMPLETE || !each.messages().isEmpty());
    var messages = new ArrayList<KeyMessage>();
    while (isOrderKnown
        && messages.size() < question.limit()
        && !rests.isEmpty()
        && rests.element().messages().getFirst().hasContent()) {
      PartitionAnswer next = rests.remove();
      List<KeyMessage> its = next.messages();
      messages.add(its.getFirst());
      if (its.size() > 1) {
        rests.add(next.with(its.subList(1, its.size())));
      } else {
        isOrderKnown = next.ending() == Ending.COMPLETE;
      }
    }
    SortedMap<Integer, SearchProgress> progresses = progresses();
    for (PartitionAnswer rest : rests) {
      KeyMessage unsent = rest.messages().getFirst();
      progresses.put(unsent.partition(), rest.progress().backTo(unsent.offset()));
    }
    return answer(
        messages,
        Certainty.IF_KEY_STAYED,
        rests.isEmpty() ? Ending.COMPLETE : Ending.MORE,
        progresses);
  }

  private SortedMap<Integer, SearchProgress> progresses() {
    var all = new TreeMap<Integer, SearchProgress>();
    answers.forEach((partition, answer) -> all.put(partition, answer.progress()));
    return all;
  }

  private Map.Entry<Integer, PartitionAnswer> gravest() {
    return answers.entrySet().stream()
        .max(Comparator.comparing(each -> each.getValue().ending()))
        .orElseThrow();
  }

  private KeyAnswer answer(
      List<KeyMessage> messages,
      Certainty certainty,
      Ending ofMerge,
      SortedMap<Integer, SearchProgress> progresses) {
    Map.Entry<Integer, PartitionAnswer> troubled = gravest();
    boolean lacksEnd =
        question.kind() == KeyQuestion.Kind.NEWS
            && !progresses.values().stream().allMatch(SearchProgress::hasBegun);
    Ending ending = lacksEnd ? Ending.UNAVAILABLE : ofMerge.or(troubled.getValue().ending());
    if (ending == Ending.COMPLETE) {
      progresses.replaceAll((_, progress) -> progress.withoutGoal());
    }
    return new KeyAnswer(
        ending,
        troubled.getKey(),
        messages,
        certainty,
        lacksEnd ? null : new KeyCursor(topic, question, progresses),
        answers.values().stream().anyMatch(PartitionAnswer::wasRewound),
        answers.values().stream().anyMatch(PartitionAnswer::missedExpired));
  }
}
