package dev.keelson.door;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.door.KeyedStream.Client;
import dev.keelson.partition.Outcome;
import dev.keelson.record.Refusal;
import dev.keelson.sim.Dice;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.RetriableException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Impatient devices with many keys, while nodes fail. {@code -Dkeyed.seeds=N} searches further. */
@Tag("long")
class RandomKeyedPublishTest {
  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("keyed.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachMessageIsStoredOnceAndInItsDevicesOrderAcrossAnUpgrade(int seed) {
    run(seed, false);
  }

  /** The rest of a batch that was saved in part may follow its key to behind another key's part. */
  @ParameterizedTest
  @MethodSource("seeds")
  void eachMessageIsStoredOnceAndInItsKeysOrderWhilePartitionsAreAdded(int seed) {
    run(seed, true);
  }

  private static void run(int seed, boolean grows) {
    var dice = new Dice(new SplittableRandom(seed));
    var stream = new KeyedStream(seed, 4, dice.between(1, 3), dice.chance(0.5));
    Simulation cluster = stream.cluster;
    List<Device> devices =
        IntStream.range(0, 6).mapToObj(i -> new Device(stream, dice, "truck" + i)).toList();
    devices.forEach(Device::send);

    for (int round = 0; round < 6; round++) {
      SimNode victim = dice.pick(cluster.nodes());
      Runnable cure = afflict(victim, dice);
      cluster.runFor(dice.scaled(millis(1), seconds(1)));
      if (grows) {
        cluster.submit(
            cluster.node(victim.id() % 4 + 1),
            new Command.AddPartitions(stream.topic().id(), stream.topic().partitions() + 1));
      }
      cluster.runFor(dice.scaled(millis(100), seconds(2)));
      cure.run();
      cluster.awaitReady().runFor(seconds(1));

      cluster.runFor(dice.scaled(millis(10), seconds(1)));
    }
    devices.forEach(device -> device.makesMore = false);
    cluster.await("all to be saved", () -> devices.stream().allMatch(Device::isDone));
    cluster.runFor(seconds(5));

    assertThat(stream.readAll().stream().sorted().toList())
        .hasSizeGreaterThan(200)
        .doesNotHaveDuplicates()
        .isEqualTo(devices.stream().flatMap(device -> device.messages.stream()).sorted().toList());
    for (int partition = 0; partition < stream.topic().partitions(); partition++) {
      List<String> stored = stream.read(partition);
      for (Device device : devices) {
        stored.stream()
            .filter(device.messages::contains)
            .collect(groupingBy(text -> grows ? KeyedStream.keyOf(text) : ""))
            .values()
            .forEach(texts -> assertThat(texts.stream().map(device.messages::indexOf)).isSorted());
      }
    }
  }

  private static Runnable afflict(SimNode node, Dice dice) {
    if (dice.chance(0.25)) {
      node.crash();
      return node::start;
    } else if (dice.chance(0.5)) {
      node.pause();
      return node::resume;
    }
    node.host().isolate();
    return node.host()::rejoin;
  }

  /** It cuts each attempt differently, and goes back to what is long saved now and then. */
  private static final class Device {
    final List<String> messages = new ArrayList<>();
    boolean makesMore = true;

    private final KeyedStream stream;
    private final Dice dice;
    private final String name;
    private Client client;
    private int saved;
    private int attempts;

    Device(KeyedStream stream, Dice dice, String name) {
      this.stream = stream;
      this.dice = dice;
      this.name = name;
      client = stream.connect(1);
    }

    boolean isDone() {
      return !makesMore && saved == messages.size();
    }

    void send() {
      if (isDone()) {
        return;
      }
      int first = dice.chance(0.2) ? Math.max(0, saved - dice.between(1, 30)) : saved;
      int wanted = first + (dice.chance(0.5) ? 1 : dice.between(2, 12));
      while (makesMore && messages.size() < wanted) {
        messages.add("parcel-%d=%s %d".formatted(dice.below(30), name, messages.size()));
      }
      int end = Math.min(wanted, messages.size());
      if (!client.isOpen() || dice.chance(0.2)) {
        reconnect();
      }
      int attempt = ++attempts;
      client.send(
          Numbering.of("user", name, first),
          List.copyOf(messages.subList(first, end)),
          answer -> {
            boolean isSaved = saysSaved(answer);
            if (attempt == attempts) {
              attempts++;
              saved = isSaved ? Math.max(saved, end) : saved;
              stream.cluster.after(dice.scaled(millis(1), millis(200)), this::send);
            }
          });
      stream.cluster.after(
          dice.scaled(millis(1), seconds(1)),
          () -> {
            if (attempt == attempts) {
              reconnect();
              send();
            }
          });
    }

    private void reconnect() {
      client =
          stream.connect(
              dice.pick(stream.cluster.nodes().stream().filter(SimNode::isRunning).toList()).id());
    }

    /** A device that keeps to the rules hears nothing but "saved" and "try again". */
    private boolean saysSaved(Object answer) {
      return switch (answer) {
        case Outcome.Saved _, Outcome.Duplicate _ -> true;
        case Outcome.Refused _, Outcome.Unknown _ -> false;
        case Refusal refusal when refusal.error().exception() instanceof RetriableException ->
            false;
        default -> throw new AssertionError(name + " was told " + answer);
      };
    }
  }
}
