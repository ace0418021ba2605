package dev.keelson.chaos;

import dev.keelson.chaos.keys.KeyWorkload;
import dev.keelson.chaos.mqtt.MqttWorkload;
import dev.keelson.chaos.queue.QueueWorkload;
import java.util.function.BiFunction;

/** Every workload, by the name that {@code --workloads} takes. */
enum Workloads {
  MESSAGES(MessagesWorkload::new),
  MQTT(MqttWorkload::new),
  TRANSACTIONS(TransactionsWorkload::new),
  LONG_TRANSACTIONS(LongTransactionsWorkload::new),
  QUEUES(QueueWorkload::new),
  KEYS(KeyWorkload::new),
  ;

  @SuppressWarnings("ImmutableEnumChecker") // A constructor has no state.
  private final BiFunction<ChaosCluster, ClientHistory, Workload> constructor;

  Workloads(BiFunction<ChaosCluster, ClientHistory, Workload> constructor) {
    this.constructor = constructor;
  }

  Workload on(ChaosCluster cluster, ClientHistory history) {
    return constructor.apply(cluster, history);
  }
}
