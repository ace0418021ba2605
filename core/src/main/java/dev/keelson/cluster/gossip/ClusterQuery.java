package dev.keelson.cluster.gossip;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Puts one question to every node and gathers the answers, over the gossip links that are already
 * open (Chang's echo algorithm). A node forwards a question that it has not seen to its neighbours,
 * and returns their answers together with its own. To a question that it has seen, it returns
 * nothing. So each node handles a few messages however large the cluster is, and copies the answers
 * that pass through it without decoding them.
 */
public final class ClusterQuery {

  private static final long TIMEOUT_NANOS = Nanos.seconds(3);

  /**
   * Each node times out this much sooner than the node that asked it, so that a partial answer
   * still arrives in time.
   */
  private static final long MARGIN_NANOS = Nanos.millis(20);

  /** However many clients ask, the same question is sent out no more often than this. */
  private static final long MIN_INTERVAL_NANOS = Nanos.millis(250);

  private static final int MAX_LOCAL_QUERIES = 32;
  private static final int MAX_SEEN = 4096;

  /** Decodes a question without changing any state. */
  public interface Responder {
    Answer decode(ByteBuffer question);
  }

  /** Builds this node's answer, at once or in a later cycle. */
  public interface Answer {
    void giveTo(Consumer<ByteBuffer> reply);
  }

  private record Request(long id, long timeoutNanos, ByteBuffer question, Answer answer) {}

  /** A query that this node began, and the callers that share its answers. */
  private static final class LocalQuery {
    final long beganNanos;
    final List<Consumer<ByteBuffer>> waiting = new ArrayList<>();
    @Nullable ByteBuffer answers;

    LocalQuery(long beganNanos) {
      this.beganNanos = beganNanos;
    }
  }

  private final Loop loop;
  private final Peers peers;
  private final Service service;
  private final Supplier<List<Integer>> neighbours;
  private final Responder responder;
  private final Map<ByteBuffer, LocalQuery> localQueries = new HashMap<>();
  private final LinkedHashMap<Long, Long> seenAtNanos = new LinkedHashMap<>();

  /** Those of the seen queries that every neighbour has answered, and so will not send again. */
  private final LinkedHashSet<Long> answered = new LinkedHashSet<>();

  public ClusterQuery(
      Loop loop,
      Peers peers,
      Service service,
      Supplier<List<Integer>> neighbours,
      Responder responder) {
    this.loop = loop;
    this.peers = peers;
    this.service = service;
    this.neighbours = neighbours;
    this.responder = responder;
    peers.rpc().respond(service, this::decode, this::onRequest);
  }

  /**
   * Asks every node. {@code done} gets the answers of all nodes that could be reached, in one
   * buffer for {@link #split}. A question that has to wait is dropped once it is {@code abandoned},
   * so the number of connected clients bounds the number of waiting questions.
   */
  public void ask(ByteBuffer question, BooleanSupplier abandoned, Consumer<ByteBuffer> done) {
    ask(question, loop.nanos(), abandoned, done);
  }

  /**
   * A caller shares only a query that began after the caller asked. Older answers could vouch for a
   * node that has died since.
   */
  private void ask(
      ByteBuffer question, long askedNanos, BooleanSupplier abandoned, Consumer<ByteBuffer> done) {
    localQueries
        .values()
        .removeIf(
            old -> old.answers != null && loop.nanos() - old.beganNanos >= MIN_INTERVAL_NANOS);
    LocalQuery other = localQueries.get(question);
    if (other == null && localQueries.size() < MAX_LOCAL_QUERIES) {
      begin(question, done);
    } else if (other == null || other.beganNanos < askedNanos) {
      loop.schedule(
          MIN_INTERVAL_NANOS / 2,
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

  public static List<ByteBuffer> split(ByteBuffer answers) {
    var each = new ArrayList<ByteBuffer>();
    for (int at = answers.position(); at < answers.limit(); at += 4 + answers.getInt(at)) {
      each.add(answers.slice(at + 4, answers.getInt(at)));
    }
    return each;
  }

  private void begin(ByteBuffer question, Consumer<ByteBuffer> done) {
    var query = new LocalQuery(loop.nanos());
    query.waiting.add(done);
    // A query with no neighbours is not kept for reuse: it costs nothing to repeat, and would
    // mislead once the links are up.
    if (!neighbours.get().isEmpty()) {
      localQueries.put(question, query);
    }
    long id = loop.random().nextLong();
    isNew(id);
    forward(
        id,
        peers.self(),
        TIMEOUT_NANOS,
        question,
        responder.decode(question.duplicate()),
        answers -> {
          query.answers = answers;
          query.waiting.forEach(waiter -> waiter.accept(answers.duplicate()));
          query.waiting.clear();
        });
  }

  private Request decode(ByteBuffer request) {
    var in = new Decoder(request);
    long id = in.bits();
    long timeoutNanos = Math.clamp(in.number(), 0, TIMEOUT_NANOS) - MARGIN_NANOS;
    in.end();
    return new Request(id, timeoutNanos, in.rest(), responder.decode(in.rest()));
  }

  private void onRequest(int from, Request request, Consumer<ByteBuffer> reply) {
    if (isNew(request.id)) {
      forward(request.id, from, request.timeoutNanos, request.question, request.answer, reply);
    } else {
      reply.accept(ByteBuffer.allocate(0));
    }
  }

  /** Checks only the lengths. The contents are decoded by the node that began the query. */
  private static ByteBuffer checkFraming(ByteBuffer answers) {
    split(answers);
    return answers;
  }

  /**
   * Remembers a query's id, and returns whether it is new. With no room to remember it, the query
   * is treated as seen, because it could otherwise circle for ever.
   */
  private boolean isNew(long id) {
    while (!seenAtNanos.isEmpty()
        && loop.nanos() - seenAtNanos.firstEntry().getValue() > 2 * TIMEOUT_NANOS) {
      answered.remove(seenAtNanos.pollFirstEntry().getKey());
    }
    if (seenAtNanos.size() == MAX_SEEN && !answered.isEmpty() && !seenAtNanos.containsKey(id)) {
      seenAtNanos.remove(answered.removeFirst());
    }
    return seenAtNanos.size() < MAX_SEEN && seenAtNanos.putIfAbsent(id, loop.nanos()) == null;
  }

  private void forward(
      long id,
      int asker,
      long timeoutNanos,
      ByteBuffer question,
      Answer answer,
      Consumer<ByteBuffer> done) {
    List<Integer> others =
        neighbours.get().stream().filter(node -> node != asker && timeoutNanos > 0).toList();
    var collector =
        new AnswerCollector(
            others.size() + 1,
            answers -> {
              if (seenAtNanos.containsKey(id)) {
                answered.add(id);
              }
              done.accept(answers);
            });
    ByteBuffer request = new Encoder().bits(id).number(timeoutNanos).end().rest(question).written();
    for (int node : others) {
      peers
          .rpc()
          .call(
              node,
              service,
              request.duplicate(),
              timeoutNanos,
              ClusterQuery::checkFraming,
              collector::add);
    }
    answer.giveTo(own -> collector.add(withLength(own)));
  }

  private static @Nullable ByteBuffer withLength(ByteBuffer answer) {
    int bytes = answer.remaining();
    return bytes == 0 ? null : ByteBuffer.allocate(4 + bytes).putInt(bytes).put(answer).flip();
  }

  /**
   * Collects this node's answer and those of its neighbours, and passes them on when all are in.
   */
  private static final class AnswerCollector {
    private final Consumer<ByteBuffer> done;
    private ByteBuffer answers = ByteBuffer.allocate(0);
    private int awaited;

    AnswerCollector(int awaited, Consumer<ByteBuffer> done) {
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
