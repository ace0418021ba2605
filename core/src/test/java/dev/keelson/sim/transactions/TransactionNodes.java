package dev.keelson.sim.transactions;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.Requester;
import dev.keelson.core.Core;
import dev.keelson.group.GroupReply;
import dev.keelson.group.Groups;
import dev.keelson.group.SimGroups;
import dev.keelson.group.pending.TransactionRequests;
import dev.keelson.group.state.Caller;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.Transaction;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimBatches;
import dev.keelson.transaction.Participants;
import dev.keelson.transaction.ProducerConnection;
import dev.keelson.transaction.TransactionReply;
import dev.keelson.transaction.TransactionRequest;
import dev.keelson.transaction.TransactionRequest.Holder;
import dev.keelson.transaction.TransactionRequest.Origin;
import dev.keelson.transaction.Transactions;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Gives each simulated process its coordinators, and clients a way to them. */
public final class TransactionNodes {
  private record Services(Groups groups, Transactions transactions) {}

  private final Simulation simulation;
  private final Map<Long, Services> processes = new HashMap<>();
  private long connections;

  public TransactionNodes(Simulation simulation, long nodeBytes) {
    this(simulation, nodeBytes, 64 << 20);
  }

  public TransactionNodes(Simulation simulation, long nodeBytes, long groupBytes) {
    this.simulation = simulation;
    simulation.onEachProcess(
        node -> {
          Core core = node.core();
          Groups groups = SimGroups.on(node, MemoryAccount.unlimited(), groupBytes);
          processes.remove(node.previousProcessId());
          processes.put(
              node.processId(),
              new Services(
                  groups,
                  new Transactions(
                      node.loop(),
                      core::rpcOf,
                      core.partitions(),
                      core.cluster(),
                      groups,
                      nodeBytes)));
          core.cutSteps().setCoordinators(on(node));
          node.returned().setCoordinators(on(node));
        });
  }

  public Transactions on(SimNode node) {
    return requireNonNull(processes.get(node.processId())).transactions;
  }

  public Groups groupsOn(SimNode node) {
    return requireNonNull(processes.get(node.processId())).groups;
  }

  public Connection connect(SimNode node) {
    return new Connection(node);
  }

  /** Does for a client what the Kafka listener would. It ends with its node's process. */
  public final class Connection {
    private final SimNode node;
    private final long id = ++connections;
    private final @Nullable Services process;

    private final ProducerConnection producer;

    private boolean isClosed;

    private Connection(SimNode node) {
      this.node = node;
      long openedNanos = simulation.nanos();
      // Some clients begin a connection with no handshake.
      producer =
          new ProducerConnection(
              id, () -> id % 3 == 0 ? Long.MAX_VALUE : simulation.nanos() - openedNanos);
      process = node.isRunning() ? processes.get(node.processId()) : null;
    }

    /** What it has sent may still arrive. */
    public void close() {
      isClosed = true;
    }

    public Origin nextOrigin() {
      return producer.nextOrigin();
    }

    public void ask(TransactionRequest request, Consumer<TransactionReply> done) {
      request(
          (at, reply) -> at.transactions.prepare(() -> at.transactions.ask(request, reply)),
          TransactionReply.NOT_HERE,
          done);
    }

    public void publish(
        Holder holder,
        boolean joins,
        long partitionId,
        int sequence,
        String text,
        Consumer<TransactionReply> done) {
      producer.admitBatch(
          holder,
          Participants.ofPartitions(List.of(partitionId)),
          joins,
          ProducerConnection.Challenge.NONE,
          this::ask,
          admission -> {
            TransactionReply reply = admission.verdict();
            if (reply.error() == Errors.NONE) {
              store(
                  reply.current(),
                  partitionId,
                  sequence,
                  text,
                  stored ->
                      admission.whenSettled(
                          holds -> done.accept(holds ? stored : TransactionReply.NOT_HERE)));
            } else {
              done.accept(reply);
            }
          });
    }

    /** Stores a batch that its coordinator has admitted. */
    public void store(
        Transaction transaction,
        long partitionId,
        int sequence,
        String text,
        Consumer<TransactionReply> done) {
      ByteBuffer batch =
          SimBatches.transactional(
              transaction.producerId(),
              transaction.epoch(),
              sequence,
              simulation.wallMillis(),
              text);
      this.<Outcome>request(
          (_, reply) ->
              node.core().partitions().publish(partitionId, transaction.serial(), batch, reply),
          new Outcome.Unknown(),
          outcome ->
              done.accept(
                  outcome instanceof Outcome.Saved || outcome instanceof Outcome.Duplicate
                      ? TransactionReply.of(Errors.NONE)
                      : outcome instanceof Outcome.Used || outcome instanceof Outcome.Reused
                          ? TransactionReply.of(Errors.UNKNOWN_PRODUCER_ID)
                          : TransactionReply.NOT_HERE));
    }

    /**
     * Commits an offset of the topic's first partition, for the group that is named like the ID.
     */
    public void commitOffset(
        Holder holder, boolean joins, String topic, long offset, Consumer<TransactionReply> done) {
      Participants group = Participants.ofGroup(holder.id());
      var offsets =
          new TxnOffsetCommitRequestTopic()
              .setName(topic)
              .setPartitions(
                  List.of(new TxnOffsetCommitRequestPartition().setCommittedOffset(offset)));
      var commit =
          new TxnOffsetCommitRequestData().setGroupId(holder.id()).setTopics(List.of(offsets));
      producer.admit(
          holder,
          group,
          joins,
          ProducerConnection.Challenge.NONE,
          this::ask,
          cleared -> {
            if (cleared.error() != Errors.NONE) {
              done.accept(cleared);
              return;
            }
            commit.setTransactionalId(cleared.current().name());
            // Only the older protocol depends on a node's seeing that its client has gone.
            this.<TxnOffsetCommitResponseData>callGroup(
                holder.id(),
                commit,
                TransactionRequests.VERSION,
                () -> joins || !isClosed,
                response ->
                    done.accept(
                        response
                            .map(
                                each ->
                                    TransactionReply.of(
                                        Errors.forCode(
                                            each.topics()
                                                .getFirst()
                                                .partitions()
                                                .getFirst()
                                                .errorCode())))
                            .orElse(TransactionReply.NOT_HERE)));
          });
    }

    /**
     * Gives the group's stable offset in the topic's first partition, or nothing if it must be
     * asked for again.
     */
    public void fetchOffset(String group, String topic, Consumer<Optional<Long>> done) {
      var asked = new OffsetFetchRequestTopic().setName(topic).setPartitionIndexes(List.of(0));
      // A consumer forgets what it was told of a stream while that was deleted.
      long before = versionSinceWhichItIsLive(topic);
      var fetch =
          new OffsetFetchRequestData()
              .setGroupId(group)
              .setRequireStable(true)
              .setTopics(List.of(asked));
      this.<OffsetFetchResponseData>callGroup(
          group,
          fetch,
          (short) 7,
          () -> true,
          response ->
              done.accept(
                  response
                      .map(each -> each.topics().getFirst().partitions().getFirst())
                      .filter(each -> each.errorCode() == 0)
                      .map(each -> each.committedOffset())
                      .filter(
                          offset ->
                              offset >= 0
                                  || !simulation.hidesStreams
                                  || (before >= 0 && before == versionSinceWhichItIsLive(topic)))));
    }

    /** By the newest metadata, so a coordinator that lags has no excuse. -1 while it is deleted. */
    private long versionSinceWhichItIsLive(String topic) {
      var newest = simulation.metadata();
      return newest.topic(topic) == null ? -1 : newest.deletionsVersion();
    }

    private <R extends ApiMessage> void callGroup(
        String group,
        ApiMessage message,
        short version,
        BooleanSupplier isWaiting,
        Consumer<Optional<R>> done) {
      this.<Optional<R>>request(
          (at, reply) ->
              at.groups.prepare(
                  () ->
                      at.groups.call(
                          group,
                          new Caller("", ""),
                          new Requester(id, 0, node.loop().nanos(), isWaiting, () -> true),
                          message,
                          version,
                          GroupReply.<R>of(
                              answer -> reply.accept(Optional.of(answer)),
                              _ -> reply.accept(Optional.empty())))),
          Optional.empty(),
          done);
    }

    private <T> void request(BiConsumer<Services, Consumer<T>> call, T ifDead, Consumer<T> done) {
      if (process != null && node.isRunning() && process.equals(processes.get(node.processId()))) {
        node.<T>request((_, reply) -> call.accept(process, reply), ifDead, done);
      } else {
        simulation.after(0, () -> done.accept(ifDead));
      }
    }
  }
}
