package dev.keelson.kafka;

import dev.keelson.door.FrontDoor;
import dev.keelson.kafka.configs.BrokerSettings;
import dev.keelson.kafka.replicas.DataFolder;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.sim.SimNode;
import java.util.List;

/** Kafka's protocol on a simulated node. */
public final class SimKafka {
  private SimKafka() {}

  public static KafkaListener listenerOn(SimNode node) {
    return new KafkaListener(
        node.loop(),
        node.core().partitions(),
        node.core().cluster(),
        new FrontDoor(
            node.loop(),
            node.core().partitions(),
            node.core().cluster(),
            Runnable::run,
            Runnable::run),
        BrokerSettings.DEFAULT,
        new DataFolder("/data", 0, () -> 0, done -> done.accept(List.of())),
        48 << 20,
        MemoryAccount.unlimited(),
        MemoryAccount.unlimited(),
        Runnable::run,
        List.of());
  }
}
