package dev.keelson.http;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.access.Rights;
import dev.keelson.http.network.HttpAuthorizer;
import dev.keelson.http.network.Permission;
import dev.keelson.sim.Simulation;
import java.util.function.Predicate;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;

/** A credential that expires or is changed while its request is under way gets 401. */
class LapsedCredentialTest implements Rights {
  private static final String TAKE = "POST /v1/streams/jobs/take?group=dispatch&wait=0";

  private final Simulation cluster = Simulation.ofNodes(3).withStream("jobs");
  private final SimHttp http = new SimHttp(cluster);
  private boolean hasLapsed;

  @Test
  void whileAQueueIsDescribed() {
    http.connect(cluster.node(1)).call(TAKE, "");

    assertThat(statusOf("GET /v1/queues/dispatch", _ -> true)).isEqualTo(401);
  }

  @Test
  void whileARefusalIsConfirmed() {
    assertThat(statusOf(TAKE, needed -> needed instanceof Permission.OnStream)).isEqualTo(401);
  }

  @Test
  void whileAReadWaits() {
    assertThat(statusOf("GET /v1/streams/jobs/messages?from=0&wait=1", _ -> true)).isEqualTo(401);
  }

  /** The credential lapses just after the request has been taken up. */
  private int statusOf(String line, Predicate<Permission> may) {
    var admitted =
        new HttpAuthorizer.Admitted("ann", may.and(_ -> !hasLapsed), () -> !hasLapsed, this);
    SimHttpClient client =
        http.connect(
            cluster.node(1),
            (_, _, done) -> {
              done.accept(hasLapsed ? new HttpAuthorizer.Unidentified(LAPSED) : admitted);
              cluster.node(1).loop().loops().current().schedule(1, () -> hasLapsed = true);
            });
    cluster.runFor(seconds(2));
    return client.call(line, "").status();
  }

  @Override
  public boolean allow(AclOperation operation, ResourceType type, String name) {
    return !hasLapsed;
  }

  @Override
  public boolean hasLapsed() {
    return hasLapsed;
  }
}
