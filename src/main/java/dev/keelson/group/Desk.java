package dev.keelson.group;

import dev.keelson.cluster.Cluster;
import dev.keelson.loop.Loop;
import dev.keelson.stream.Tenure;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/**
 * Stands in front of a {@link Coordinator} for one tenure, and decides when each request may start
 * and when its answer may leave. Requests start in order, once the ledger is loaded. An answer
 * leaves once all that it could reflect is saved. If the tenure ends first, it is NOT_COORDINATOR.
 */
final class Desk {

  private static final int TICKET_OVERHEAD_BYTES = 256;

  /** Tells this tenure from every other, on this node or another. */
  final long id;

  private final Loop loop;
  private final Cluster cluster;
  private final Tenure tenure;
  private final Ledger ledger;
  private final Coordinator coordinator;
  private final Compaction compaction;
  private final Set<Ticket> open = new LinkedHashSet<>();
  private final Deque<Ticket> unstarted = new ArrayDeque<>();
  private final Budget budget;
  private boolean loaded;

  Desk(Loop loop, Cluster cluster, Tenure tenure, long stateBytes, Budget budget) {
    this.budget = budget;
    this.id = loop.random().nextLong(Envelope.PROBE + 1, Long.MAX_VALUE);
    this.loop = loop;
    this.cluster = cluster;
    this.tenure = tenure;
    this.ledger = new Ledger(loop, tenure, stateBytes);
    this.coordinator = new Coordinator(loop, cluster, tenure, ledger);
    this.compaction = new Compaction(ledger, tenure);
  }

  void open() {
    ledger.load(
        () -> {
          loaded = true;
          startRequests();
          coordinator.startSweeping();
        });
  }

  long stateBytes() {
    return ledger.table().weightBytes();
  }

  void addPositions(List<Position> positions, int most) {
    if (loaded) {
      ledger.table().addPositions(positions, most);
    }
  }

  void close() {
    open.stream().toList().forEach(ticket -> ticket.send(Envelope.refusal(Errors.NOT_COORDINATOR)));
    unstarted.clear();
  }

  void take(Envelope envelope, int sizeBytes, Consumer<ByteBuffer> reply) {
    var ticket = new Ticket(TICKET_OVERHEAD_BYTES + sizeBytes, envelope, reply);
    boolean busy = !budget.hasRoomFor(0) || ledger.isBacklogged();
    if (busy && !(loaded && unstarted.isEmpty() && ticket.api() == ApiKeys.HEARTBEAT)) {
      reply.accept(Envelope.refusal(Errors.COORDINATOR_LOAD_IN_PROGRESS));
      return;
    }
    open.add(ticket);
    budget.charge(ticket.weightBytes);
    unstarted.add(ticket);
    startRequests();
  }

  void startRequests() {
    if (!loaded) {
      return;
    }
    while (!unstarted.isEmpty()
        && unstarted.element().envelope.metadataVersion() <= cluster.metadata().version()) {
      Ticket ticket = unstarted.remove();
      if (ticket.mayHaveLongAnswer() && !budget.hasRoomFor(-ticket.weightBytes)) {
        // Such requests are small, so any number may have been let in while none could start.
        ticket.send(Envelope.refusal(Errors.COORDINATOR_LOAD_IN_PROGRESS));
      } else {
        coordinator.handle(ticket.envelope, ticket);
      }
    }
    compaction.startIfDue();
  }

  private final class Ticket implements Reply<ApiMessage> {
    private final Envelope envelope;
    private final Consumer<ByteBuffer> reply;
    private int weightBytes;

    Ticket(int weightBytes, Envelope envelope, Consumer<ByteBuffer> reply) {
      this.weightBytes = weightBytes;
      this.envelope = envelope;
      this.reply = reply;
    }

    ApiKeys api() {
      return ApiKeys.forId(envelope.request().apiKey());
    }

    boolean mayHaveLongAnswer() {
      return switch (api()) {
        case DESCRIBE_GROUPS, LIST_GROUPS, OFFSET_FETCH, SYNC_GROUP, JOIN_GROUP -> true;
        default -> false;
      };
    }

    @Override
    public void answer(ApiMessage response) {
      release(envelope.answer(response));
    }

    @Override
    public void refuse(Errors error) {
      release(Envelope.refusal(error));
    }

    private void release(ByteBuffer answer) {
      if (!open.contains(this)) {
        return;
      }
      weightBytes += answer.remaining();
      budget.charge(answer.remaining());
      if (api() == ApiKeys.HEARTBEAT) {
        // It promises nothing that must last, so no disk may hold it up.
        send(answer);
      } else {
        // Saving a batch that is appended after now proves that this node still led. If there is
        // none to come, a majority must be asked, or a deposed leader could give a stale answer.
        boolean proven = ledger.hasUnsentChanges();
        ledger.whenSaved(proven ? () -> send(answer) : () -> confirmAndSend(answer));
      }
    }

    private void confirmAndSend(ByteBuffer answer) {
      tenure.confirm(
          leads -> {
            if (leads) {
              send(answer);
            } else if (!tenure.isOver()) {
              loop.schedule(Ledger.RETRY_NANOS, () -> confirmAndSend(answer));
            }
          });
    }

    void send(ByteBuffer answer) {
      if (open.remove(this)) {
        budget.charge(-weightBytes);
        reply.accept(answer);
      }
    }
  }
}
