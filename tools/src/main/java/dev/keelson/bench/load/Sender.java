package dev.keelson.bench.load;

/** A client with a connection of its own, which sends a message whenever one falls due. */
sealed interface Sender permits Publisher, EchoClient {
  /** Connects, and runs {@code ready} once a message could be sent at once. */
  void start(Runnable ready);

  void offer(long dueNanos);

  void stop();
}
