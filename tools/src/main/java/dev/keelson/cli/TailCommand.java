package dev.keelson.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.cli.common.ApiOptions;
import dev.keelson.cli.common.Quantities;
import dev.keelson.command.CommandFailure;
import dev.keelson.http.client.ApiClient;
import dev.keelson.http.client.ApiException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.PriorityQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "tail",
    description = {
      "Print a stream's newest messages, one a line.",
      "Each partition's messages keep their order. Those already saved are merged by timestamp.",
      "With --from or --since, a returned stream's saved messages come in the order that they first had."
    })
final class TailCommand implements Callable<Integer> {
  /** Each partition has a page that is being merged, and one read ahead. Each set gets so much. */
  private static final long PAGES_BYTES = 32 << 20;

  /** What a message is taken to need, until a page has shown it. */
  private static final int GUESSED_MESSAGE_BYTES = 3 << 10;

  private static final long JSON_NODE_BYTES = 100;
  private static final int MIN_PAGE_MESSAGES = 10;
  private static final int MAX_PAGE_MESSAGES = 10_000;
  private static final int READS_AT_ONCE = 64;
  private static final int WAIT_SECONDS = 20;
  private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);
  private static final Duration NEW_PARTITIONS_INTERVAL = Duration.ofSeconds(10);

  @Mixin ApiOptions api = new ApiOptions();

  @Parameters(paramLabel = "STREAM", description = "Its name.")
  String stream = "";

  @Option(names = "--partition", paramLabel = "N", description = "Only this one (default: all).")
  @Nullable Integer partition;

  @Option(
      names = {"-n", "--last"},
      paramLabel = "N",
      description = "How many to go back (default: 10).")
  long last = 10;

  @Option(
      names = "--from",
      paramLabel = "WHERE",
      description =
          "Begin at 'start', an offset, a position, or a time such as 2027-01-05T09:30:00Z.")
  @Nullable String from;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      converter = Quantities.Millis.class,
      description = "Begin this long ago, such as 10m.")
  @Nullable Long sinceMillis;

  // This shows messages as they come. It is off since the command then never ends. Turn it on to
  // watch a stream. The gain was not measured. See journal/bugs/n23-tail-skips.md.
  @Option(
      names = {"-f", "--follow"},
      description = "Go on printing messages as they are saved.")
  boolean follow;

  private final Instant began = Instant.now();
  private final OutputStream out = new BufferedOutputStream(System.out);

  /** Completed when following must stop: normally if the output was closed. */
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

  private final ExecutorService readers =
      Executors.newFixedThreadPool(READS_AT_ONCE, Thread.ofVirtual().factory());

  @Override
  public Integer call() throws Exception {
    try {
      return tail();
    } catch (ExecutionException e) {
      throw causeOf(e);
    } finally {
      readers.shutdownNow();
    }
  }

  private int tail() throws Exception {
    String first = firstPosition();
    ApiClient client = api.client();
    List<Integer> numbers =
        partition != null
            ? List.of(partition)
            : IntStream.range(0, countPartitions(client)).boxed().toList();
    if (numbers.size() > 1 && first.matches("\\d+|-?\\d+\\..*")) {
      throw api.misuse("Each partition has its own offsets. Add --partition");
    }
    long pageBytes = PAGES_BYTES / numbers.size();
    List<Cursor> cursors =
        numbers.stream().map(n -> new Cursor(client, n, first, pageBytes)).toList();

    List<Cursor> opened = open(cursors);
    for (Cursor cursor : opened) {
      if ((from != null || sinceMillis != null) && isReturned(cursor)) {
        cursor.restoreFirstOrder();
      }
    }
    if (!printSaved(opened, from == null && sinceMillis == null && cursors.size() > 1)) {
      return 0;
    }
    if (follow) {
      follow(client, cursors, pageBytes);
    } else if (opened.size() < cursors.size()) {
      throw new CommandFailure("some partitions could not be read. See 'keelson status'.");
    }
    return 0;
  }

  /** Those that an earlier release has returned come first, and say nothing of their places. */
  private boolean isReturned(Cursor cursor) {
    return stream.contains(".returned")
        || cursor.unprinted.stream().anyMatch(message -> message.has(FirstOrder.FIELD));
  }

  private String firstPosition() {
    if (last < 0) {
      throw api.misuse("--last cannot be negative");
    }
    if (sinceMillis == null) {
      return from != null ? from : last == 0 ? "end" : "-" + last;
    }
    if (from != null) {
      throw api.misuse("Give --from or --since, but not both");
    }
    return sinceMillis < 0 ? "start" : Instant.now().minusMillis(sinceMillis).toString();
  }

  private int countPartitions(ApiClient client) throws Exception {
    return api.persist(() -> client.get(ApiClient.streamPath(stream))).path("partitions").size();
  }

  /**
   * Reads each partition's first page, and returns the cursors for which that worked. One partition
   * that is down must not hold back the others, so only a lone one is waited for.
   */
  private List<Cursor> open(List<Cursor> cursors) throws Exception {
    if (cursors.size() == 1) {
      cursors.getFirst().readPatiently(0);
      return cursors;
    }
    var opened = new ArrayList<Cursor>();
    var reads = cursors.stream().map(cursor -> readers.submit(() -> cursor.tryRead(0))).toList();
    for (int i = 0; i < cursors.size(); i++) {
      if (reads.get(i).get()) {
        opened.add(cursors.get(i));
      }
    }
    return opened;
  }

  /**
   * Prints what was saved before the command began. With {@code onlyLast}, each partition gives its
   * last few, and only the last few of all those are printed. False if the output was closed.
   */
  private boolean printSaved(List<Cursor> cursors, boolean onlyLast) throws Exception {
    var oldestFirst =
        new PriorityQueue<>(
            Comparator.comparingLong(Cursor::nextTimestamp).thenComparingInt(each -> each.number));
    for (Cursor cursor : cursors) {
      if (cursor.hasSaved()) {
        oldestFirst.add(cursor);
      }
    }
    var held = new ArrayDeque<JsonNode>();
    for (Cursor cursor; (cursor = oldestFirst.poll()) != null; ) {
      held.addLast(cursor.unprinted.removeFirst());
      if (onlyLast && held.size() > last) {
        held.removeFirst();
      } else if (!onlyLast && cursor.unprinted.isEmpty() && !print(held)) {
        return false;
      }
      if (cursor.hasSaved()) {
        oldestFirst.add(cursor);
      }
    }
    return print(held);
  }

  private void follow(ApiClient client, List<Cursor> cursors, long pageBytes) throws Exception {
    cursors.forEach(this::startFollowing);
    for (int known = cursors.size(); ; ) {
      try {
        ended.get(NEW_PARTITIONS_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        return;
      } catch (TimeoutException _) {
        for (int total = partition == null ? countPartitions(client) : 0; known < total; known++) {
          startFollowing(new Cursor(client, known, "start", pageBytes));
        }
      }
    }
  }

  private void startFollowing(Cursor cursor) {
    Thread.startVirtualThread(
        () -> {
          try {
            while (!ended.isDone() && print(cursor.unprinted)) {
              if (partition != null) {
                cursor.readPatiently(WAIT_SECONDS);
              } else if (!cursor.tryRead(WAIT_SECONDS)) {
                Thread.sleep(RETRY_PAUSE);
              }
            }
            ended.complete(true);
          } catch (Exception e) {
            ended.completeExceptionally(e);
          }
        });
  }

  private static Exception causeOf(ExecutionException failure) {
    return failure.getCause() instanceof Exception cause ? cause : failure;
  }

  private static long heapBytesOf(JsonNode json) {
    long bytes = JSON_NODE_BYTES + (json.isTextual() ? json.textValue().length() : 0);
    for (JsonNode child : json) {
      bytes += heapBytesOf(child);
    }
    return bytes;
  }

  /** Empties the queue. False if the output was closed, as in 'keelson tail | head'. */
  private synchronized boolean print(ArrayDeque<JsonNode> messages) throws IOException {
    for (JsonNode message; (message = messages.poll()) != null; out.write('\n')) {
      out.write(api.bytesOf(message));
    }
    out.flush();
    return !System.out.checkError();
  }

  /** A place in one partition. For one thread at a time. */
  private final class Cursor {
    final int number;
    final ArrayDeque<JsonNode> unprinted = new ArrayDeque<>();
    private final ApiClient client;
    private final long pageBytes;
    private int limit;
    private @Nullable Future<JsonNode> pageAhead;
    private @Nullable FirstOrder firstOrder;
    private String position;
    private long nextOffset;
    private long firstEndOffset = -1;
    private boolean failing;
    private boolean hasAsked;

    /** How many of the messages from its position on come before the last few. */
    private long surplus;

    Cursor(ApiClient client, int number, String position, long pageBytes) {
      this.client = client;
      this.number = number;
      this.position = position;
      this.pageBytes = pageBytes;
      fitLimitTo(GUESSED_MESSAGE_BYTES);
    }

    private void fitLimitTo(long messageBytes) {
      limit = Math.clamp(pageBytes / messageBytes, MIN_PAGE_MESSAGES, MAX_PAGE_MESSAGES);
    }

    long nextTimestamp() {
      return unprinted.getFirst().path("timestamp").asLong();
    }

    /** Whether a message is left from before the first read, which it reads if need be. */
    boolean hasSaved() throws Exception {
      while (unprinted.isEmpty() && firstOrder != null && firstOrder.hasMore()) {
        firstOrder.next().forEach(this::addUnprinted);
      }
      readAhead();
      while (unprinted.isEmpty() && pageAhead != null) {
        take(pageAhead.get());
        pageAhead = null;
        readAhead();
      }
      return !unprinted.isEmpty();
    }

    /** Call this after the first read. */
    void restoreFirstOrder() throws Exception {
      long offset = unprinted.isEmpty() ? nextOffset : unprinted.getFirst().path("offset").asLong();
      firstOrder =
          new FirstOrder(
              at -> api.persist(() -> get(Long.toString(at), 0)), offset, firstEndOffset);
      unprinted.clear();
      nextOffset = firstEndOffset;
      position = Long.toString(nextOffset);
    }

    private void addUnprinted(JsonNode message) {
      unprinted.add(((ObjectNode) message).put("partition", number));
    }

    /** The partitions of a merge run out at about the same time, so their reads must overlap. */
    private void readAhead() {
      if (pageAhead == null && nextOffset < firstEndOffset) {
        if (!unprinted.isEmpty()) {
          fitLimitTo(
              unprinted.stream().mapToLong(TailCommand::heapBytesOf).sum() / unprinted.size());
        }
        String where = position;
        pageAhead = readers.submit(() -> api.persist(() -> get(where, 0)));
      }
    }

    void readPatiently(int waitSeconds) throws Exception {
      take(api.persist(() -> nextPage(waitSeconds)));
    }

    /** False if the partition cannot be read just now, which is said once for each outage. */
    boolean tryRead(int waitSeconds) throws IOException {
      try {
        take(nextPage(waitSeconds));
        failing = false;
        return true;
      } catch (IOException e) {
        if (ApiException.isFinal(e)) {
          throw e;
        }
        if (!failing) {
          api.err().println("keelson: partition " + number + ": " + e.getMessage());
        }
        failing = true;
        return false;
      }
    }

    /**
     * The end may have moved on while the partition could not be read. A follower then begins no
     * later than the time at which the command did.
     */
    private JsonNode nextPage(int waitSeconds) throws IOException {
      boolean isLate = hasAsked && follow && isCountedFromTheEnd();
      hasAsked = true;
      JsonNode page = pageAtPosition(isLate ? 0 : waitSeconds);
      if (isLate) {
        JsonNode since = get(began.toString(), 0);
        surplus = 0; // To print a few too many is better than to skip any.
        return firstOffsetOf(since) < firstOffsetOf(page) ? since : page;
      }
      return page;
    }

    private boolean isCountedFromTheEnd() {
      return position.equals("end") || position.startsWith("-");
    }

    private static long firstOffsetOf(JsonNode page) {
      return page.path("messages").path(0).path("offset").asLong(page.path("next").asLong());
    }

    private JsonNode pageAtPosition(int waitSeconds) throws IOException {
      JsonNode page = get(position, waitSeconds);
      long start = page.path("startOffset").asLong();
      long end = page.path("endOffset").asLong();
      boolean mayHaveGaps =
          page.has("recovered") || (page.path("messages").size() < last && end - last > start);
      if (from != null || !position.startsWith("-") || !mayHaveGaps) {
        return page;
      }
      return pageWithFirstOfLast(start, end);
    }

    /** Compaction and recoveries leave gaps, so this counts messages, ever further back. */
    private JsonNode pageWithFirstOfLast(long start, long end) throws IOException {
      var found = new LongSummaryStatistics();
      long offset = end;
      try {
        while (found.getCount() < last && offset > start) {
          long earlier = Math.max(start, offset - Math.max(last, end - offset));
          forEachOffset(earlier, offset, found);
          offset = earlier;
        }
        JsonNode page = get(Long.toString(Math.min(found.getMin(), end)), 0);
        surplus = Math.max(0, found.getCount() - last);
        return page;
      } catch (ApiException e) {
        if (!e.isOutOfRange()) {
          throw e;
        }
        return pageAtPosition(0); // The start has moved meanwhile.
      }
    }

    private void forEachOffset(long first, long end, LongConsumer action) throws IOException {
      for (long offset = first; offset < end; ) {
        JsonNode page = get(Long.toString(offset), 0);
        page.path("messages")
            .valueStream()
            .mapToLong(m -> m.path("offset").asLong())
            .filter(each -> first <= each && each < end)
            .forEach(action);
        offset = page.path("next").asLong();
      }
    }

    private JsonNode get(String where, int waitSeconds) throws IOException {
      return client.get(
          "%s/messages?partition=%d&from=%s&limit=%d&wait=%d"
              .formatted(
                  ApiClient.streamPath(stream),
                  number,
                  ApiClient.escape(where),
                  limit,
                  waitSeconds));
    }

    private void take(JsonNode page) {
      for (JsonNode each : page.path("messages")) {
        if (surplus > 0) {
          surplus--;
        } else {
          addUnprinted(each);
        }
      }
      nextOffset = page.path("next").asLong();
      boolean mayHaveRead = !isCountedFromTheEnd();
      position = page.path("position").asText(Long.toString(nextOffset));
      if (page.has("recovered") && mayHaveRead) {
        api.err()
            .printf(
                "keelson: partition %d was recovered. What was read of it before, from offset %d"
                    + " on, may be lost.%s%n",
                number,
                page.at("/recovered/safeOffset").asLong(),
                page.at("/recovered/rewound").asBoolean() ? " Going on from there." : "");
      }
      firstEndOffset = firstEndOffset < 0 ? page.path("endOffset").asLong() : firstEndOffset;
    }
  }
}
