package dev.keelson.http.network;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.AuditLog;
import dev.keelson.cluster.AuditRecord;
import dev.keelson.cluster.AuditRecord.Item;
import dev.keelson.cluster.AuditRecord.Result;
import dev.keelson.cluster.Cluster;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reports the outcome of one request that changes something, unless the controller records it.
 * Nothing of the request is kept but its route and the name in its path.
 */
final class RequestAudit {
  private final Cluster cluster;
  private final String address;
  private final Route route;
  private final String target;
  private boolean successIsRecorded;

  private RequestAudit(Cluster cluster, String address, Request request) {
    this.cluster = cluster;
    this.address = address;
    route = request.route();
    target = AuditRecord.printable(request.name(), Item.MAX_TARGET_CHARS);
  }

  /** Null for a read, a publish or a worker's call, which are not audited. */
  static @Nullable RequestAudit of(Cluster cluster, Request request, Channel channel) {
    if (request.route().method().equals(HttpMethod.GET) || request.route().runsOnShard()) {
      return null;
    }
    String address =
        channel.remoteAddress() instanceof InetSocketAddress remote
            ? remote.getHostString()
            : "unknown";
    return new RequestAudit(cluster, address, request);
  }

  Actor actor(String user, boolean ordinary) {
    return new Actor(user, address, "http", cluster.self(), ordinary);
  }

  long metadataVersion() {
    return cluster.metadata().version();
  }

  void denied(String user, Problem problem) {
    answered(user, HttpResponseStatus.FORBIDDEN, problem);
  }

  void skipSuccess() {
    successIsRecorded = true;
  }

  AuditLog log() {
    return cluster.audit();
  }

  AuditRecord record(String user, long nowMillis, Result result) {
    var items = List.of(new Item(target, "", result));
    return new AuditRecord(0, nowMillis, actor(user, false), action(), items);
  }

  private String action() {
    return route.method() + " " + String.join("/", route.path());
  }

  void answered(String user, HttpResponseStatus status, @Nullable Problem problem) {
    Result result =
        switch (status.code()) {
          case 403 -> Result.DENIED;
          case 500, 504 -> Result.UNKNOWN;
          default -> status.code() < 400 ? Result.DONE : Result.REFUSED;
        };
    if (result != Result.DONE || !successIsRecorded) {
      String why = problem == null ? "" : String.valueOf(problem.getMessage());
      cluster.audit().report(actor(user, false), action(), List.of(new Item(target, why, result)));
    }
  }
}
