package dev.keelson.sim.clients;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.sim.checks.Invariant.CONFIRMED_END_IS_CURRENT;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.core.Core;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.PartitionReader;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.host.ReplicaHost;
import dev.keelson.raft.Raft;
import dev.keelson.sim.Dice;
import dev.keelson.sim.Moment;
import dev.keelson.sim.RunSettings;
import dev.keelson.sim.SimLoop;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.checks.ResponseChecker;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The clients of a random run. They use any node, and have no regard for what is broken. */
public final class SimWorkload {
  /** The clients of one partition. */
  public record Clients(
      long partitionId, List<SimProducer> producers, List<SimConsumer> readers, boolean trims) {}

  private static final long CHORE_GAP_NANOS = millis(40);

  private final Simulation simulation;
  private final RunSettings settings;
  private final Dice dice;
  private final List<Clients> clients = new ArrayList<>();
  private final List<TableConsumer> tables = new ArrayList<>();
  private final Map<LeaderHandle, Publish> lastAppended = new HashMap<>();
  private boolean stopped;

  public SimWorkload(Simulation simulation, RunSettings settings) {
    this.simulation = simulation;
    this.settings = settings;
    this.dice = new Dice(simulation.scheduler.newRandom());
    repeat(settings.messageGapNanos(), this::publish);
    repeat(CHORE_GAP_NANOS, this::doChore);
    simulation.onMoment(this::onMoment);
  }

  /** Has a leader miss its successor's election while its links go on, and then asks it. */
  private void onMoment(Moment moment, SimNode node, long partitionId) {
    if (moment == Moment.HAND_OFF && !stopped && dice.chance(0.5)) {
      SimLoop process = node.loop();
      simulation.after(0, () -> process.stall(process.loops().shardOf(partitionId), millis(8)));
    } else if (moment == Moment.ELECTION && !stopped) {
      long term = termOn(node, partitionId);
      simulation.after(
          0, () -> simulation.nodes().forEach(any -> askIfDeposed(any, partitionId, term)));
    }
  }

  private static void askIfDeposed(SimNode node, long partitionId, long electedTerm) {
    LeaderHandle leadership = node.leadership(partitionId);
    if (leadership != null && termOn(node, partitionId) < electedTerm) {
      node.<Boolean>request(
          (core, reply) -> leadership.reader().confirm(core.partitions().takeTicket(), reply),
          false,
          confirmed -> {
            if (confirmed && node.isRunning() && termOn(node, partitionId) < electedTerm) {
              throw CONFIRMED_END_IS_CURRENT.broken(
                  "%s confirms that it leads s%d, after another's election"
                      .formatted(node, partitionId));
            }
          });
    }
  }

  private static long termOn(SimNode node, long partitionId) {
    Raft raft = ((ReplicaHost) node.core().replicaManager()).raftOf(partitionId);
    return raft == null ? Long.MAX_VALUE : raft.term();
  }

  public void attach(long partitionId) {
    if (stopped) {
      return;
    }
    var producers = new ArrayList<SimProducer>();
    for (int i = dice.between(1, 3); i > 0; i--) {
      producers.add(
          simulation
              .producer(partitionId)
              .via(route(partitionId))
              .window(dice.pick(List.of(1, 5, 5, 20)))
              .patience(dice.scaled(millis(50), seconds(3)), dice.scaled(millis(10), millis(150))));
    }
    var readers = new ArrayList<SimConsumer>();
    for (int i = dice.between(1, 2); i > 0; i--) {
      readers.add(
          new SimConsumer(simulation, partitionId, _ -> {})
              .via(route(partitionId))
              .pace((int) dice.scaled(200, 64 << 10), dice.scaled(millis(2), millis(60)))
              .start());
    }
    for (int i = settings.compacts() ? 3 : 0; i > 0; i--) {
      tables.add(new TableConsumer(simulation, partitionId, route(partitionId)));
    }
    new SimDevice(simulation, dice, new Habits(), partitionId, 0, true).send();
    clients.add(new Clients(partitionId, producers, readers, dice.chance(0.3)));
  }

  /** Makes no more messages. Producers go on retrying, and readers reading. */
  public void stop() {
    stopped = true;
    tables.forEach(TableConsumer::stop);
  }

  public List<Clients> clients() {
    return clients;
  }

  private Supplier<SimNode> route(long partitionId) {
    double informed = dice.pick(List.of(0.0, 0.5, 0.9));
    return () -> dice.chance(informed) ? simulation.entranceTo(partitionId) : anyNode();
  }

  private void repeat(long meanGapNanos, Consumer<Clients> action) {
    simulation.after(
        dice.gap(meanGapNanos),
        () -> {
          if (!stopped) {
            if (!clients.isEmpty()) {
              action.accept(dice.pick(clients));
            }
            repeat(meanGapNanos, action);
          }
        });
  }

  private void publish(Clients of) {
    SimProducer producer = dice.pick(of.producers);
    boolean plain = dice.chance(0.15);
    SimNode via = anyNode();
    for (long burst = dice.chance(0.03) ? dice.scaled(2, 40) : 1; burst > 0; burst--) {
      if (!plain && producer.unsaved() < 60) {
        producer.send(someValues());
      } else if (plain && via.isRunning() && !via.core().partitions().isCongested()) {
        List<byte[]> values = someValues();
        new Publish(simulation, of.partitionId, null, values.size()).send(via, values);
      }
    }
  }

  private List<byte[]> someValues() {
    var values = new ArrayList<byte[]>();
    for (int count = dice.chance(0.8) ? 1 : dice.between(2, 4); count > 0; count--) {
      values.add(someValue());
    }
    return values;
  }

  private byte[] someValue() {
    byte[] value =
        Dice.sometimesCompressible(
            dice.bytes((int) dice.scaled(1, settings.longestMessageBytes())));
    return settings.compacts() && dice.chance(0.98) ? withSomeKey(value) : value;
  }

  private final class Habits implements SimDevice.Fleet {
    @Override
    public boolean isStopped() {
      return stopped;
    }

    @Override
    public byte[] newValue() {
      return someValue();
    }

    @Override
    public long sleepNanos() {
      return dice.scaled(millis(10), millis(300));
    }

    @Override
    public long backOffNanos() {
      return sleepNanos();
    }
  }

  /** A few keys are busy, and most are seldom written. A quarter of all messages are tombstones. */
  private byte[] withSomeKey(byte[] value) {
    byte[] key = SimBatches.keyed(dice.scaled(1, settings.keys())).getBytes(UTF_8);
    return dice.chance(0.25)
        ? key
        : ByteBuffer.allocate(key.length + value.length).put(key).put(value).array();
  }

  private void doChore(Clients of) {
    long endOffset = simulation.history.of(of.partitionId).answers.endOffset();
    long someOffset = dice.below((int) endOffset + 1);
    switch (dice.below(20)) {
      case 0 -> dice.pick(of.readers).seek(dice.chance(0.3) ? 0 : someOffset);
      case 1 -> {
        if (dice.chance(0.3)) {
          dice.pick(of.producers).startNewEpoch();
        }
      }
      case 2 -> {
        if (of.trims) {
          simulation.trimBefore(of.partitionId, dice.chance(0.5) ? endOffset : someOffset);
        }
      }
      case 3, 4, 5 -> dice.pick(of.producers).repeatOldBatch(anyNode());
      case 6, 7, 8 -> {
        long offset = dice.chance(0.5) ? someOffset : endOffset + dice.below(3);
        simulation.read(anyNode(), of.partitionId, offset, 500, 0, _ -> {});
      }
      case 9 -> simulation.nodes().forEach(node -> findByTime(node, of.partitionId));
      case 10 -> {
        SimNode node = simulation.entranceTo(of.partitionId);
        LeaderHandle leadership = node.leadership(of.partitionId);
        if (leadership != null) {
          simulation
              .history
              .of(of.partitionId)
              .answers
              .checkEndOfEpoch(node, leadership, someOffset);
        }
      }
      case 11, 12, 13 ->
          simulation.nodes().forEach(node -> appendInLeadership(node, of.partitionId));
      default -> simulation.nodes().forEach(node -> confirmEnd(node, of.partitionId));
    }
  }

  /** Writes as the controller and the coordinators of groups do. */
  private void appendInLeadership(SimNode node, long partitionId) {
    LeaderHandle leadership = node.leadership(partitionId);
    for (int count = dice.between(1, 3); leadership != null && count > 0; count--) {
      List<byte[]> values = someValues();
      var publish = new Publish(simulation, partitionId, null, values.size());
      publish.appendedAfter = lastAppended.put(leadership, publish);
      publish.append(node, leadership, values);
    }
  }

  /** Asks for the end offset at any node that believes that it leads or follows, rightly or not. */
  private void confirmEnd(SimNode node, long partitionId) {
    LeaderHandle leadership = node.leadership(partitionId);
    if (leadership == null) {
      node.<Optional<PartitionReader>>request(
          (core, reply) ->
              core.partitions()
                  .openFollower(partitionId, opened -> reply.accept(Optional.ofNullable(opened))),
          Optional.empty(),
          opened -> opened.ifPresent(reader -> confirmEnd(node, reader)));
      return;
    }
    checkEnd(node, leadership.reader(), (_, reply) -> leadership.readIndex(reply));
    confirmEnd(node, leadership.reader());
  }

  private void confirmEnd(SimNode node, PartitionReader reader) {
    checkEnd(node, reader, (core, reply) -> reader.confirm(core.partitions().takeTicket(), reply));
  }

  private void checkEnd(
      SimNode node, PartitionReader reader, BiConsumer<Core, Consumer<Boolean>> confirm) {
    long endAtCall = simulation.history.of(reader.partitionId()).answers.endOffset();
    node.<Long>request(
        (core, reply) ->
            confirm.accept(
                core, confirmed -> reply.accept(confirmed ? reader.endOffset() : Long.MAX_VALUE)),
        Long.MAX_VALUE,
        end -> {
          if (end < endAtCall) {
            throw CONFIRMED_END_IS_CURRENT.broken(
                "%s confirms that s%d ends at %d, but it had reached %d"
                    .formatted(node, reader.partitionId(), end, endAtCall));
          }
        });
  }

  private void findByTime(SimNode node, long partitionId) {
    LeaderHandle leadership = node.leadership(partitionId);
    if (leadership == null) {
      return;
    }
    long timeMillis = simulation.wallMillis() - dice.scaled(1, 10_000);
    ResponseChecker answers = simulation.history.of(partitionId).answers;
    long endAtCall = leadership.endOffset();
    node.<ReadResult>request(
        (_, reply) -> leadership.reader().findByTime(timeMillis, reply),
        new ReadResult.Unavailable(),
        result -> answers.checkSearch(timeMillis, endAtCall, result));
  }

  private SimNode anyNode() {
    return dice.pick(simulation.nodes());
  }
}
