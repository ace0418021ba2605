package dev.keelson.node;

import dev.keelson.local.LocalCluster;

/**
 * Nodes whose lanes run on several threads, however light the load and however small the machine.
 * The simulator has one thread, so only tests on such nodes can meet a data race.
 */
public final class ManyThreads {
  public static final String JAVA_OPTIONS = "-Dkeelson.shards=4 -Dkeelson.minThreads=4";

  private ManyThreads() {}

  public static LocalCluster.Builder nodes(int count) {
    return LocalCluster.ofNodes(count).environment("KEELSON_JAVA_OPTS", JAVA_OPTIONS);
  }
}
