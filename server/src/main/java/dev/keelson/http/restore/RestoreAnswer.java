package dev.keelson.http.restore;

import dev.keelson.cluster.archive.RestoreResult;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Response;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The answer to an order to restore the cluster or a stream. */
public final class RestoreAnswer {
  record Running(boolean done, String step, @Nullable String obstacle) {}

  record Restored(
      boolean done,
      boolean created,
      @Nullable String backup,
      @Nullable String metadataAsOf,
      @Nullable String transactionsAsOf,
      @Nullable List<String> outsideCut,
      @Nullable String mayLack,
      List<RestoreResult.End> partitions) {}

  private static final String MAY_LACK =
      "Its replicas were gone, so it was restored from the archive alone. It may lack its last messages and its last changes of settings or partitions. A transaction that was open in it may be aborted there, though it committed elsewhere. MQTT's sessions may miss what they had yet to get.";

  record Unexpired(boolean done, List<Long> startOffsets) {}

  private RestoreAnswer() {}

  public static Consumer<RestoreResult> to(Exchange exchange) {
    return result -> exchange.attempt(() -> reply(exchange, result));
  }

  private static void reply(Exchange exchange, RestoreResult result) {
    switch (result) {
      case RestoreResult.Refused(String reason) -> throw new Problem(Problem.Kind.CONFLICT, reason);
      case RestoreResult.Running(String step, var obstacle) -> {
        exchange.changesNothing();
        exchange.reply(
            Response.json(HttpResponseStatus.ACCEPTED, new Running(false, step, obstacle)));
      }
      case RestoreResult.Untrimmed(var starts) ->
          exchange.offLoop(() -> Response.json(new Unexpired(true, starts)), exchange::reply);
      case RestoreResult.Done(boolean isNew, var backup, var ends) -> {
        if (!isNew) {
          exchange.changesNothing();
        }
        var restored =
            new Restored(
                true,
                isNew,
                backup == null ? null : backup.origins().getFirst().toString(),
                timeOf(backup == null ? 0 : backup.metadataMillis()),
                timeOf(backup == null ? 0 : backup.transactionsMillis()),
                backup == null || backup.outsideCut().isEmpty() ? null : backup.outsideCut(),
                backup == null && !ends.isEmpty() ? MAY_LACK : null,
                ends);
        exchange.offLoop(() -> Response.json(restored), exchange::reply);
      }
    }
  }

  private static @Nullable String timeOf(long millis) {
    return millis == 0 ? null : Instant.ofEpochSecond(millis / 1000).toString();
  }
}
