package dev.keelson.chaos.mqtt;

import dev.keelson.chaos.ChaosCluster;
import dev.keelson.chaos.ClientHistory;
import java.io.PrintWriter;

/** What the clients of one run share. {@code packets} gets a line for each packet. */
record Site(ChaosCluster cluster, ClientHistory history, MqttRecord record, PrintWriter packets) {
  /** Devices' messages. */
  static final String SCANS = "mqtt-scans";

  /** Retained messages and wills. */
  static final String PRESENCE = "mqtt-presence";
}
