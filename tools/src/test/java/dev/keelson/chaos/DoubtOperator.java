package dev.keelson.chaos;

import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;

/** Ends each transaction that the status names as in doubt, as docs/transactions.md says. */
final class DoubtOperator extends ChaosClient {
  private static final Pattern DOUBT =
      Pattern.compile("transaction of producer (\\d+).*?keelson transaction commit (\\w+)");

  private final Collection<Workload> workloads;

  DoubtOperator(ChaosCluster cluster, ClientHistory history, Collection<Workload> workloads) {
    super("doubt-operator", cluster, history);
    this.workloads = workloads;
  }

  @Override
  protected void step() {
    rest(500);
    if (history.losses.isEmpty()) {
      return;
    }
    Matcher doubt = DOUBT.matcher(ask("GET", "/v1/status").body().toString());
    if (!doubt.find()) {
      return;
    }
    Admin admin = Admin.create(kafkaSettings(Map.of()));
    try {
      String verb = "abort";
      for (Workload workload : workloads) {
        if (workload.hasSeenCommit(Long.parseLong(doubt.group(1)), admin)) {
          verb = "commit";
        }
      }
      if (ask("POST", "/v1/transactions/" + doubt.group(2) + "/" + verb).status() / 100 == 2) {
        history.excuses.add("an operator had to " + verb + " a transaction in doubt");
      }
    } catch (ExecutionException notNow) {
      rest(500);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    } finally {
      admin.close(Duration.ZERO);
    }
  }

  private ChaosCluster.Reply ask(String method, String path) {
    return cluster.call(cluster.anyMember(), method, path, "");
  }

  @Override
  protected void finish() {}
}
