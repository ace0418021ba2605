package dev.keelson.http.routes;

import static org.apache.kafka.common.acl.AclOperation.ALTER;

import dev.keelson.access.StoredAccounts;
import dev.keelson.cluster.AuditLog;
import dev.keelson.cluster.AuditRecord;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Request;
import dev.keelson.http.network.Response;
import dev.keelson.http.network.Route;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;

/** Reads the audit log. Only those who may change users and rules may see who else has. */
public record AuditRoutes(AuditLog log) {
  private static final int MAX_LIMIT = 1_000;
  private static final int USUAL_LIMIT = 100;

  /** {@code next} is what to give as {@code after}, to read on. */
  record Page(List<Entry> records, long next) {}

  record Entry(
      long id,
      String time,
      String user,
      String address,
      String protocol,
      int node,
      String action,
      List<AuditRecord.Item> items) {
    static Entry of(AuditRecord record) {
      return new Entry(
          record.id(),
          Instant.ofEpochMilli(record.timeMillis()).toString(),
          record.actor().user(),
          record.actor().address(),
          record.actor().protocol(),
          record.actor().node(),
          record.action(),
          record.items());
    }
  }

  public List<Route> routes() {
    return List.of(
        Route.of("GET /v1/audit", Route.onCluster(ALTER), this::read)
            .taking("from", "after", "limit"));
  }

  private void read(Exchange exchange) {
    Request request = exchange.request();
    int limit = (int) request.parameter("limit", 1, MAX_LIMIT, USUAL_LIMIT);
    String from = request.parameter("from");
    long after = request.parameter("after", 0, Long.MAX_VALUE - 1, -1);
    if (from == null && after < 0) {
      answer(exchange, log.newest(limit), 0);
      return;
    } else if (from != null && after >= 0) {
      throw Problem.badRequest("Give from or after, but not both.");
    }
    long id = from == null ? after : idBefore(from);
    log.readAfter(
        id,
        limit,
        records -> {
          if (records == null) {
            exchange.fail(
                Problem.unavailable(
                    "The older records are in " + AuditLog.TOPIC + ", which cannot be read now."));
          } else {
            answer(exchange, records, id);
          }
        });
  }

  private static long idBefore(String from) {
    try {
      long millis = from.equals("start") ? 0 : Instant.parse(from).toEpochMilli();
      return Math.max(0, Math.multiplyExact(millis, AuditRecord.IDS_PER_MILLI) - 1);
    } catch (DateTimeParseException | ArithmeticException _) {
      throw Problem.badRequest("from is 'start', or a time like 2027-01-05T09:30:00Z.");
    }
  }

  private static void answer(Exchange exchange, List<AuditRecord> records, long after) {
    long next = records.isEmpty() ? after : records.getLast().id();
    exchange.replyFromWorker(
        () -> {
          var entries = records.stream().map(StoredAccounts::explain).map(Entry::of).toList();
          return Response.json(new Page(entries, next));
        });
  }
}
