package dev.keelson.mqtt.deliver;

import static java.util.Objects.requireNonNull;

import dev.keelson.door.ReservationPool;
import dev.keelson.door.ReservationPool.Reservation;
import dev.keelson.loop.Loop;
import dev.keelson.mqtt.state.StateReply;
import dev.keelson.mqtt.topic.StoredMessage;
import dev.keelson.mqtt.topic.TopicFilter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One page of retained messages. Its memory is reserved before it is asked for. */
final class RetainedFetch {
  /** Most searches find next to nothing, and a crowd of them should not have to take turns. */
  static final long FIRST_ROOM_BYTES = 2 << 10;

  private static final long LATER_ROOM_BYTES = 32 << 10;

  /** The reply, and the messages that are read from it. */
  private static final int COPIES_UNDER_WAY = 2;

  /** How the search of the part goes on after this page. */
  sealed interface Sequel {}

  record More(String after, long roomBytes) implements Sequel {}

  enum Ending implements Sequel {
    LAST_PAGE,
    NO_ANSWER
  }

  /** Whether the controller has confirmed this node's metadata since the messages came. */
  boolean isConfirmed;

  private final Sources sources;
  private final Recipient client;
  private final String after;
  private final long roomBytes;
  private final Runnable onAnswer;
  private final Deque<StoredMessage> messages = new ArrayDeque<>(1);
  private Loop.Timer waitForRoom = () -> {};
  private @Nullable Reservation roomOfMessages;
  private @Nullable Sequel sequel;
  private boolean isCancelled;

  RetainedFetch(
      Sources sources, Recipient client, String after, long roomBytes, Runnable onAnswer) {
    this.sources = sources;
    this.client = client;
    this.after = after;
    this.roomBytes = roomBytes;
    this.onAnswer = onAnswer;
  }

  void start(String user, TopicFilter filter, int part) {
    Consumer<Reservation> ask =
        room -> {
          if (isCancelled) {
            room.release();
          } else {
            sources
                .state()
                .findRetained(filter, part, after, roomBytes, client, reply -> take(reply, room));
          }
        };
    ReservationPool pool = sources.pageRoom().pool;
    long bytes = COPIES_UNDER_WAY * roomBytes;
    Reservation atOnce = pool.tryReserve(bytes);
    if (atOnce == null) {
      waitForRoom = pool.await(user, bytes, room -> client.execute(() -> ask.accept(room)));
    } else {
      ask.accept(atOnce);
    }
  }

  private void take(StateReply reply, Reservation room) {
    if (isCancelled) {
      room.release();
      return;
    }
    long keptBytes = 0;
    if (reply instanceof StateReply.RetainedPage(var found, String last, int nextBytes)) {
      long bytes = found.stream().mapToLong(each -> each.message().weightBytes()).sum();
      if (bytes > roomBytes) {
        sequel = new More(after, bytes);
      } else {
        messages.addAll(found);
        keptBytes = bytes;
        sequel =
            last.isEmpty() && nextBytes == 0
                ? Ending.LAST_PAGE
                : new More(last, Math.max(nextBytes, LATER_ROOM_BYTES));
      }
    } else {
      sequel = Ending.NO_ANSWER;
    }
    room.shrinkTo(keptBytes);
    roomOfMessages = room;
    onAnswer.run();
  }

  @Nullable StoredMessage peek() {
    return messages.peek();
  }

  StoredMessage remove() {
    StoredMessage first = messages.remove();
    Reservation room = requireNonNull(roomOfMessages);
    room.shrinkTo(room.bytes() - first.message().weightBytes());
    return first;
  }

  boolean isUsedUp() {
    return sequel != null && messages.isEmpty();
  }

  Sequel sequel() {
    return requireNonNull(sequel);
  }

  /** A request that is under way keeps its memory until it is answered. */
  void cancel() {
    isCancelled = true;
    waitForRoom.cancel();
    messages.clear();
    if (roomOfMessages != null) {
      roomOfMessages.release();
    }
  }
}
