package dev.keelson.http.activity;

import dev.keelson.activity.ClientRow;
import dev.keelson.door.ConnectedClient.Protocol;
import dev.keelson.door.Rates;
import dev.keelson.door.Subscriptions;
import dev.keelson.status.streams.StreamView;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A page of connections, of MQTT's sessions whose clients are away, and of shared subscriptions.
 *
 * @param total how many match, on all pages
 * @param next what to pass as {@code after} for the next page; null on the last
 * @param complete false if a node did not answer or has just restarted, so that some may be missing
 */
public record ClientList(List<Entry> clients, long total, @Nullable String next, boolean complete) {
  /**
   * One of them.
   *
   * @param name its user and its client id, with a slash between
   * @param filters the first few of its {@code subscriptions}
   * @param backlog the messages that it has yet to pass in their streams, whether or not they match
   *     its filters. Null if it has none of its own, or that is not known.
   * @param etag for ending its MQTT session, if it has one
   */
  public record Entry(
      String name,
      String user,
      String clientId,
      ClientRow.State state,
      Protocol protocol,
      @Nullable String address,
      @Nullable Integer node,
      @Nullable Long sinceMillis,
      @Nullable Integer members,
      Rates perSecond,
      int subscriptions,
      List<String> filters,
      @Nullable Long backlog,
      @Nullable String etag) {
    static Entry of(ClientRow row, @Nullable Long backlog) {
      boolean isConnected = row.state() == ClientRow.State.CONNECTED;
      boolean isShared = row.state() == ClientRow.State.SHARED;
      return new Entry(
          row.key().name(),
          row.key().user(),
          row.key().clientId(),
          row.state(),
          row.protocol(),
          isConnected ? row.key().address() : null,
          isConnected ? row.node() : null,
          isShared ? null : row.sinceMillis(),
          isShared ? row.members() : null,
          row.rates(),
          row.subscriptions().count(),
          row.subscriptions().filters(),
          backlog,
          etagOf(row));
    }
  }

  static @Nullable String etagOf(ClientRow row) {
    return row.tag() == 0 ? null : '"' + Long.toHexString(row.tag()) + '"';
  }

  /** A stream's partitions, by their ids and as their leaders see them. */
  record Ends(List<Long> partitionIds, StreamView view) {}

  /** A session has no offset in a partition that was added while it was away, and gets it all. */
  static @Nullable Long backlogOf(Subscriptions subscriptions, LongFunction<@Nullable Ends> ends) {
    Map<Long, Long> offsets = subscriptions.offsets();
    long backlog = 0;
    for (long partitionId : offsets.keySet()) {
      Ends stream = ends.apply(partitionId);
      int first = stream == null ? 0 : stream.partitionIds.indexOf(partitionId);
      for (int i = first; stream != null && i < stream.partitionIds.size(); i++) {
        StreamView.Log log = stream.view.partitions().get(i).log();
        if (i > first && offsets.containsKey(stream.partitionIds.get(i))) {
          break;
        } else if (log == null) {
          return null;
        }
        backlog +=
            Math.max(0, log.messagesFrom(offsets.getOrDefault(stream.partitionIds.get(i), 0L)));
      }
    }
    return offsets.isEmpty() ? null : backlog;
  }
}
