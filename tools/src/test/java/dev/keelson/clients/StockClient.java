package dev.keelson.clients;

import java.util.List;
import java.util.Set;

/** What the same test needs of each client library. */
interface StockClient {
  /** A consumer in a group, running in the background. Closing it is abrupt. */
  interface Member extends AutoCloseable {
    Set<Integer> partitions();

    List<String> read();

    /** Commits what it has read, and leaves the group. */
    void leave() throws InterruptedException;

    @Override
    void close();
  }

  /** Publishes each value with itself as the key, and waits for the acknowledgments. */
  void publish(String servers, String topic, List<String> values) throws Exception;

  Member join(String servers, String topic, String group);
}
