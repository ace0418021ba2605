package dev.keelson.node;

import dev.keelson.local.LocalCluster;

/**
 * Nodes whose shards keep moving among several threads, however light the load and however small
 * the machine. The simulator has one thread, so only tests on such nodes can meet a data race.
 */
public final class ManyThreads {
  public static final String JAVA_OPTIONS = "-Dkeelson.shards=8 -Dkeelson.shuffleThreads=true";

  private ManyThreads() {}

  public static LocalCluster.Builder nodes(int count) {
    return LocalCluster.ofNodes(count).environment("KEELSON_JAVA_OPTS", JAVA_OPTIONS);
  }
}
