package dev.keelson.chaos.mqtt;

import dev.keelson.chaos.ChaosCluster;
import dev.keelson.chaos.ClientHistory;
import java.io.PrintWriter;
import java.util.Map;

/**
 * What the clients of one run share.
 *
 * @param retainedTopics by client, the topic of the last retained message that it sent
 * @param packets gets a line for each packet
 */
record Site(
    ChaosCluster cluster,
    ClientHistory history,
    MqttRecord record,
    Map<String, String> retainedTopics,
    PrintWriter packets) {
  /** Devices' messages. */
  static final String SCANS = "mqtt-scans";

  /** Retained messages and wills. */
  static final String PRESENCE = "mqtt-presence";
}
