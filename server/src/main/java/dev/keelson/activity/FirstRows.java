package dev.keelson.activity;

import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Counts the rows that match a search, and keeps those of its page and one more.
 *
 * @param <T> what each row was made from
 */
final class FirstRows<T> {
  private final ClientSearch search;
  private final NavigableMap<ClientRow, T> rows;
  private final Comparator<ClientRow> order;
  private long total;

  FirstRows(ClientSearch search) {
    this.search = search;
    order = search.order();
    rows = new TreeMap<>(order);
  }

  void offer(ClientRow row, T source) {
    if (search.matches(row)) {
      total++;
      keep(row, source);
    }
  }

  /** For a row that has been counted elsewhere. */
  void keep(ClientRow row, T source) {
    boolean isFull = rows.size() > search.limit();
    if ((!isFull || order.compare(row, rows.lastKey()) < 0)
        && row.key().compareTo(search.after()) > 0
        && rows.put(row, source) == null
        && isFull) {
      rows.pollLastEntry();
    }
  }

  Map<ClientRow, T> rows() {
    return rows;
  }

  long total() {
    return total;
  }
}
