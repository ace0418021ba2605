package dev.keelson.mqtt.deliver;

import static java.util.Objects.requireNonNull;

import dev.keelson.loop.Nanos;
import dev.keelson.mqtt.state.MqttState;
import dev.keelson.mqtt.topic.StoredMessage;
import dev.keelson.mqtt.topic.TopicFilter;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The retained messages that a session is owed, and the search for them, a page at a time. A part
 * of the state that does not answer is left for last, and is asked again now and then.
 */
final class RetainedSearch {
  private static final long RETRY_NANOS = Nanos.seconds(1);
  private static final int MAX_LEFT_TO_STREAMS = 256;
  private static final int ENTRY_BYTES = 128;

  /** The retained messages that match a filter: a subscription's, or one topic. */
  static final class Debt {
    /** Null if the debt is an unacknowledged message, which outlives its subscription. */
    final @Nullable Interest interest;

    final Unacknowledged.@Nullable Sent unacknowledged;
    private final TopicFilter filter;

    /** Whether the subscription is new, so that no later message may come before these. */
    private boolean goesFirst;

    /** A bit for each part that has yet to be searched to its end. */
    private int parts;

    private final Map<Integer, String> lastTopicByPart = new TreeMap<>();

    private Debt(
        @Nullable Interest interest,
        Unacknowledged.@Nullable Sent unacknowledged,
        TopicFilter filter) {
      this.interest = interest;
      this.unacknowledged = unacknowledged;
      this.filter = filter;
      parts = MqttState.partsFor(filter);
    }

    private boolean isOf(String text) {
      return interest != null && interest.text().equals(text);
    }
  }

  /** A retained message that lies ahead of its cursor. It is owed until that has brought it. */
  private record LeftToStream(Interest interest, String topic, Reading.Cursor cursor, long offset) {
    Debt asDebt() {
      return new Debt(interest, null, TopicFilter.of(topic));
    }

    boolean isPassed() {
      cursor.catchUp();
      return cursor.isDropped() || cursor.sentBelow > offset;
    }
  }

  private record Turn(Debt debt, int part, RetainedFetch page) {}

  private final Sources sources;
  private final Recipient client;
  private final String user;
  private final Runnable onNews;
  private final List<Debt> debts = new ArrayList<>();
  private final List<LeftToStream> leftToStreams = new ArrayList<>();
  private @Nullable Turn turn;
  private long nextRoomBytes = RetainedFetch.FIRST_ROOM_BYTES;

  /** A bit for each part that did not answer when it was last asked. */
  private int silentParts;

  private int lastSilentPart;
  private long retryNanos;

  /** Whether the debts that need not go first wait until no message is left to a stream. */
  private boolean awaitsStreams;

  RetainedSearch(Sources sources, Recipient client, String user, Runnable onNews) {
    this.sources = sources;
    this.client = client;
    this.user = user;
    this.onNews = onNews;
  }

  /** Begins anew, if the subscription was still owed some. */
  void add(Interest interest, boolean isNew) {
    var debt = new Debt(interest, null, interest.filter());
    debt.goesFirst =
        isNew || debts.stream().anyMatch(each -> each.goesFirst && each.isOf(interest.text()));
    cancel(interest.text());
    debts.add(debt);
  }

  /** Looks for a retained message that an earlier connection has left unacknowledged. */
  void addRepeat(Unacknowledged.Sent sent, String topic) {
    var debt = new Debt(null, sent, TopicFilter.of(topic));
    debt.goesFirst = true;
    debts.add(debt);
  }

  boolean mayRepeat(Unacknowledged.Sent sent) {
    return debts.stream().anyMatch(each -> sent.equals(each.unacknowledged));
  }

  void cancel(String text) {
    if (turn != null && turn.debt.isOf(text)) {
      endTurn();
    }
    debts.removeIf(each -> each.isOf(text));
    leftToStreams.removeIf(each -> each.interest.text().equals(text));
  }

  // Searching.

  boolean isEmpty() {
    return debts.isEmpty();
  }

  /** Null if there is none at hand. If more may come, this asks for them. */
  @Nullable StoredMessage peek() {
    if (turn != null && turn.page.isUsedUp()) {
      finish(turn);
    }
    if (turn == null && !debts.isEmpty()) {
      turn = nextTurn();
    }
    return turn == null ? null : turn.page.peek();
  }

  private void finish(Turn done) {
    int bit = 1 << done.part;
    silentParts &= ~bit;
    nextRoomBytes = RetainedFetch.FIRST_ROOM_BYTES;
    switch (done.page.sequel()) {
      case RetainedFetch.More(String after, long roomBytes) -> {
        done.debt.lastTopicByPart.put(done.part, after);
        nextRoomBytes = roomBytes;
      }
      case RetainedFetch.Ending.LAST_PAGE -> {
        done.debt.lastTopicByPart.remove(done.part);
        done.debt.parts &= ~bit;
        debts.removeIf(each -> each.parts == 0);
      }
      case RetainedFetch.Ending.NO_ANSWER -> {
        silentParts |= bit;
        lastSilentPart = done.part;
        retryNanos = sources.loops().nanos() + RETRY_NANOS;
      }
    }
    endTurn();
  }

  private @Nullable Turn nextTurn() {
    int silent = 0;
    for (Debt debt : debts) {
      int answering = duePartsOf(debt) & ~silentParts;
      if (answering != 0) {
        return ask(debt, Integer.numberOfTrailingZeros(answering));
      }
      silent |= duePartsOf(debt);
    }
    if (silent == 0
        || sources.loops().nanos() < retryNanos
        || !sources.pageRoom().hasRoomToSpare()) {
      return null;
    }
    int later = silent & (-2 << lastSilentPart);
    int bit = Integer.lowestOneBit(later == 0 ? silent : later);
    Debt debt =
        debts.stream().filter(each -> (duePartsOf(each) & bit) != 0).findFirst().orElseThrow();
    return ask(debt, Integer.numberOfTrailingZeros(bit));
  }

  private int duePartsOf(Debt debt) {
    return debt.goesFirst || !awaitsStreams ? debt.parts : 0;
  }

  private Turn ask(Debt debt, int part) {
    String after = debt.lastTopicByPart.getOrDefault(part, "");
    var page = new RetainedFetch(sources, client, after, nextRoomBytes, onNews);
    page.start(user, debt.filter, part);
    return new Turn(debt, part, page);
  }

  /** What the message at hand is owed for. */
  Debt debt() {
    return requireNonNull(turn).debt;
  }

  /** Null unless a message is at hand. */
  @Nullable RetainedFetch page() {
    return turn == null || turn.page.peek() == null ? null : turn.page;
  }

  /** The message at hand has been dealt with. */
  void remove() {
    Turn now = requireNonNull(turn);
    now.debt.lastTopicByPart.put(now.part, now.page.remove().message().topic());
  }

  /** Frees the memory of the messages at hand. They are fetched again later. */
  void dropPage() {
    if (page() != null) {
      endTurn();
    }
  }

  void endTurn() {
    if (turn != null) {
      turn.page.cancel();
      turn = null;
    }
  }

  // Keeping in step with the streams.

  /** Whether all the streams' messages wait, since the search will soon have got further. */
  boolean holdsAllBack() {
    return !debts.isEmpty()
        && debts.stream().anyMatch(each -> (duePartsOf(each) & ~silentParts) != 0);
  }

  /** Whether a message from a stream must wait for its topic's retained message. */
  boolean holdsBack(String topic) {
    if (debts.isEmpty()) {
      return false;
    }
    int part = MqttState.partOf(topic);
    List<String> levels = TopicFilter.levelsOf(topic);
    // A page that is on its way could have an older value than this message.
    Debt asked = turn != null && turn.part == part ? turn.debt : null;
    return debts.stream()
        .anyMatch(
            each ->
                (each.goesFirst || each.equals(asked))
                    && (each.parts & (1 << part)) != 0
                    && each.filter.matches(levels));
  }

  /** The message at hand is to come from its stream, in its place among its topic's others. */
  void leaveTo(Reading.Cursor cursor, Interest interest, StoredMessage stored) {
    if (leftToStreams.size() < MAX_LEFT_TO_STREAMS) {
      leftToStreams.add(
          new LeftToStream(interest, stored.message().topic(), cursor, stored.offset()));
      remove();
    } else if (debt().goesFirst) {
      remove(); // It is newer than the subscription, and so is owed only as any other message is.
    } else {
      awaitsStreams = true;
      endTurn();
    }
  }

  void onBrought(Reading.Cursor cursor, long offset) {
    if (!leftToStreams.isEmpty()) {
      leftToStreams.removeIf(each -> each.offset == offset && each.cursor.equals(cursor));
    }
  }

  /** Takes back the messages that their streams turned out not to have. */
  void tick() {
    for (Iterator<LeftToStream> each = leftToStreams.iterator(); each.hasNext(); ) {
      LeftToStream left = each.next();
      if (left.isPassed()) {
        debts.addFirst(left.asDebt());
        each.remove();
      }
    }
    awaitsStreams &= !leftToStreams.isEmpty();
  }

  // The session.

  /** For the topics that it remembers. Its pages are in the node's {@link PageRoom}. */
  long heldBytes() {
    long bytes = 0;
    for (LeftToStream each : leftToStreams) {
      bytes += ENTRY_BYTES + 2L * each.topic.length();
    }
    return bytes + (long) ENTRY_BYTES * debts.size();
  }

  private List<Debt> debtsOfSubscriptions() {
    return Stream.concat(leftToStreams.stream().map(LeftToStream::asDebt), debts.stream())
        .filter(each -> each.interest != null)
        .toList();
  }

  /** The subscriptions that are owed anything. */
  Stream<Interest> creditors() {
    return debtsOfSubscriptions().stream().map(each -> requireNonNull(each.interest));
  }

  /** A subscription is named by the place of its text among {@code texts}. */
  void write(Encoder out, List<String> texts) {
    out.list(
        debtsOfSubscriptions(),
        debt -> {
          Interest interest = requireNonNull(debt.interest);
          out.number(texts.indexOf(interest.text()))
              .text(debt.filter.equals(interest.filter()) ? "" : debt.filter.toString())
              .flag(debt.goesFirst)
              .number(debt.parts)
              .list(
                  debt.lastTopicByPart.entrySet(),
                  last -> out.number(last.getKey().intValue()).text(last.getValue()));
        });
  }

  RetainedSearch read(Decoder in, List<Interest> interests) {
    for (int left = in.integer(); left > 0; left--) {
      Interest interest = interests.get(in.integer());
      String topic = in.text();
      var debt =
          new Debt(interest, null, topic.isEmpty() ? interest.filter() : TopicFilter.of(topic));
      debt.goesFirst = in.flag();
      debt.parts = in.integer();
      in.list(() -> Map.entry(in.integer(), in.text()))
          .forEach(last -> debt.lastTopicByPart.put(last.getKey(), last.getValue()));
      debts.add(debt);
    }
    return this;
  }
}
