package dev.keelson.chaos;

import dev.keelson.chaos.ChaosCluster.Reply;
import dev.keelson.local.LocalNode;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Sends each call to a random node. It seldom tries one that has just failed, so that the load goes
 * on through a fault, and yet some calls meet that node as it comes back. Any thread may use it.
 */
public final class HttpCaller {
  private final ChaosCluster cluster;
  private volatile @Nullable LocalNode failing;

  public HttpCaller(ChaosCluster cluster) {
    this.cluster = cluster;
  }

  public Reply send(String method, String path, String body) {
    LocalNode node = cluster.anyMember();
    while (node.equals(failing) && ThreadLocalRandom.current().nextInt(20) > 0) {
      node = cluster.anyMember();
    }
    var request = HttpRequest.newBuilder(node.httpUri(path)).timeout(ChaosClient.TIMEOUT);
    Reply reply = cluster.send(request.method(method, BodyPublishers.ofString(body)).build());
    if (reply.status() == 0 || reply.status() >= 500) {
      failing = node;
    } else if (node.equals(failing)) {
      failing = null;
    }
    return reply;
  }
}
