package dev.keelson.status;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.Service;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Puts one question to every node, over the links that there already are (Chang's echo algorithm).
 * A node passes a question that is new to it on to its neighbours, and returns their answers with
 * its own; to one that it has seen it returns nothing. So each node handles a few messages however
 * large the cluster is, and only copies the answers that pass through it.
 */
final class Survey {
  private static final byte VERSION = 4;
  private static final int HEAD_BYTES = 17;
  private static final long TIMEOUT_NANOS = Nanos.seconds(3);

  /** Each node gives up this much before its asker, so that what it has is still in time. */
  private static final long MARGIN_NANOS = Nanos.millis(20);

  /** However many clients ask, one question is put no more often than this. */
  private static final long GAP_NANOS = Nanos.millis(250);

  private static final int MAX_OWN = 32;
  private static final int MAX_SEEN = 4096;

  /** Decodes a question, changing no state, and returns the means to answer it. */
  interface Answerer {
    Supplier<ByteBuffer> decode(ByteBuffer question);
  }

  private record Request(
      long id, long timeoutNanos, ByteBuffer question, Supplier<ByteBuffer> answer) {}

  /** A survey that this node began. */
  private static final class Own {
    final long beganNanos;
    final List<Consumer<ByteBuffer>> waiting = new ArrayList<>();
    @Nullable ByteBuffer answers;

    Own(long beganNanos) {
      this.beganNanos = beganNanos;
    }
  }

  private final Loop loop;
  private final Peers peers;
  private final Supplier<List<Integer>> neighbours;
  private final Answerer answerer;
  private final Executor whenReady;
  private final Map<ByteBuffer, Own> own = new HashMap<>();
  private final LinkedHashMap<Long, Long> seenAtNanos = new LinkedHashMap<>();

  /** {@code whenReady} runs the making of each of this node's answers, at once or soon. */
  Survey(
      Loop loop,
      Peers peers,
      Supplier<List<Integer>> neighbours,
      Answerer answerer,
      Executor whenReady) {
    this.whenReady = whenReady;
    this.loop = loop;
    this.peers = peers;
    this.neighbours = neighbours;
    this.answerer = answerer;
    peers.rpc().respond(Service.STATUS, this::decode, this::asked);
  }

  /**
   * {@code done} gets the answers of all that could be reached, for {@link #split}. A question that
   * has to wait its turn is dropped once it is {@code abandoned}, so live clients bound the wait.
   */
  void ask(ByteBuffer question, BooleanSupplier abandoned, Consumer<ByteBuffer> done) {
    ask(question, loop.nanos(), abandoned, done);
  }

  /** Answers from before the question was asked will not do: a node may have died since. */
  private void ask(
      ByteBuffer question, long askedNanos, BooleanSupplier abandoned, Consumer<ByteBuffer> done) {
    own.values().removeIf(old -> old.answers != null && loop.nanos() - old.beganNanos >= GAP_NANOS);
    Own other = own.get(question);
    if (other == null && own.size() < MAX_OWN) {
      begin(question, done);
    } else if (other == null || other.beganNanos < askedNanos) {
      loop.schedule(
          GAP_NANOS / 2,
          () -> {
            if (!abandoned.getAsBoolean()) {
              ask(question, askedNanos, abandoned, done);
            }
          });
    } else if (other.answers == null) {
      other.waiting.add(done);
    } else {
      done.accept(other.answers.duplicate());
    }
  }

  static List<ByteBuffer> split(ByteBuffer answers) {
    var each = new ArrayList<ByteBuffer>();
    for (int at = answers.position(); at < answers.limit(); at += 4 + answers.getInt(at)) {
      each.add(answers.slice(at + 4, answers.getInt(at)));
    }
    return each;
  }

  private void begin(ByteBuffer question, Consumer<ByteBuffer> done) {
    var survey = new Own(loop.nanos());
    survey.waiting.add(done);
    // With nobody to ask, a survey is free, and one kept from before the links came up misleads.
    if (!neighbours.get().isEmpty()) {
      own.put(question, survey);
    }
    long id = loop.random().nextLong();
    isNew(id);
    spread(
        id,
        peers.self(),
        TIMEOUT_NANOS,
        question,
        answerer.decode(question.duplicate()),
        answers -> {
          survey.answers = answers;
          survey.waiting.forEach(waiter -> waiter.accept(answers.duplicate()));
          survey.waiting.clear();
        });
  }

  /** Empty if the request is of another version, whose answers this node cannot write. */
  private Optional<Request> decode(ByteBuffer in) {
    if (in.get() != VERSION) {
      return Optional.empty();
    }
    long id = in.getLong();
    long timeoutNanos = Math.clamp(in.getLong(), 0, TIMEOUT_NANOS) - MARGIN_NANOS;
    return Optional.of(new Request(id, timeoutNanos, in.slice(), answerer.decode(in.slice())));
  }

  private void asked(int from, Optional<Request> known, Consumer<ByteBuffer> reply) {
    Request request = known.orElse(null);
    if (request != null && isNew(request.id)) {
      spread(request.id, from, request.timeoutNanos, request.question, request.answer, reply);
    } else {
      reply.accept(ByteBuffer.allocate(0));
    }
  }

  /** What is in each answer is read only by the node that began the survey, off its loop. */
  private static ByteBuffer requireWhole(ByteBuffer answers) {
    split(answers);
    return answers;
  }

  /** With no room to remember a question it is not taken up, or it could circle for ever. */
  private boolean isNew(long id) {
    while (!seenAtNanos.isEmpty()
        && loop.nanos() - seenAtNanos.firstEntry().getValue() > 2 * TIMEOUT_NANOS) {
      seenAtNanos.pollFirstEntry();
    }
    return seenAtNanos.size() < MAX_SEEN && seenAtNanos.putIfAbsent(id, loop.nanos()) == null;
  }

  private void spread(
      long id,
      int asker,
      long timeoutNanos,
      ByteBuffer question,
      Supplier<ByteBuffer> answer,
      Consumer<ByteBuffer> done) {
    List<Integer> others =
        neighbours.get().stream().filter(node -> node != asker && timeoutNanos > 0).toList();
    var echo = new Echo(others.size() + 1, done);
    ByteBuffer request = ByteBuffer.allocate(HEAD_BYTES + question.remaining());
    request.put(VERSION).putLong(id).putLong(timeoutNanos).put(question.duplicate()).flip();
    for (int node : others) {
      peers
          .rpc()
          .call(
              node,
              Service.STATUS,
              request.duplicate(),
              timeoutNanos,
              Survey::requireWhole,
              echo::add);
    }
    whenReady.execute(() -> echo.add(withLength(answer.get())));
  }

  private static @Nullable ByteBuffer withLength(ByteBuffer answer) {
    int bytes = answer.remaining();
    return bytes == 0 ? null : ByteBuffer.allocate(4 + bytes).putInt(bytes).put(answer).flip();
  }

  /** The answers on their way back through this node. */
  private static final class Echo {
    private final Consumer<ByteBuffer> done;
    private ByteBuffer answers = ByteBuffer.allocate(0);
    private int awaited;

    Echo(int awaited, Consumer<ByteBuffer> done) {
      this.awaited = awaited;
      this.done = done;
    }

    void add(@Nullable ByteBuffer more) {
      if (more != null) {
        if (answers.remaining() < more.remaining()) {
          answers =
              ByteBuffer.allocate(2 * answers.position() + more.remaining()).put(answers.flip());
        }
        answers.put(more);
      }
      if (--awaited == 0) {
        done.accept(answers.flip());
      }
    }
  }
}
