package dev.keelson.http.merges;

import static org.apache.kafka.common.acl.AclOperation.ALTER;

import dev.keelson.access.StoredAccounts;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.AuditRecord;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.MergeReport;
import dev.keelson.cluster.MergeReport.Item;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Request;
import dev.keelson.http.network.Response;
import dev.keelson.http.network.Route;
import dev.keelson.http.routes.CommandSubmitter;
import java.util.List;

/** Lists and dismisses the {@link MergeReport}s. */
public record MergeRoutes(Cluster cluster) {
  record Merges(List<MergeReport> merges) {}

  public List<Route> routes() {
    return List.of(
        Route.of(
            "GET /v1/merges",
            Route.onCluster(ALTER),
            exchange -> exchange.requireConfirmation(() -> list(exchange))),
        Route.of("DELETE /v1/merges/*", Route.onCluster(ALTER), this::dismiss));
  }

  private void list(Exchange exchange) {
    List<MergeReport> reports = MergeReport.allIn(cluster.metadata());
    exchange.replyFromWorker(
        () -> Response.json(new Merges(reports.stream().map(MergeRoutes::explain).toList())));
  }

  private void dismiss(Exchange exchange) {
    long id = Request.number("The merge", exchange.request().name(), 0, Long.MAX_VALUE);
    new CommandSubmitter(cluster)
        .carryOut(
            exchange,
            new Command.DeleteValue(ValueFamily.MERGE_REPORTS.key(id)),
            new Problem(Problem.Kind.NOT_FOUND, "There is no merge " + id + " to dismiss."));
  }

  private static MergeReport explain(MergeReport report) {
    List<Item> items = report.items().stream().map(MergeRoutes::explain).toList();
    return new MergeReport(report.id(), items, report.omitted());
  }

  /** Words a change of an account as the audit log does. */
  private static Item explain(Item item) {
    var stored = new AuditRecord.Item(item.target(), item.details(), AuditRecord.Result.DONE);
    AuditRecord worded =
        StoredAccounts.explain(
            new AuditRecord(0, 0, Actor.KEELSON, item.action(), List.of(stored)));
    AuditRecord.Item only = worded.items().getFirst();
    return new Item(worded.action(), only.target(), only.details(), item.taken());
  }
}
