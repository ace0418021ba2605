package dev.keelson.http.network;

import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.acl.AclOperation;

/**
 * One operation of the API. Every route must state the permission that it needs.
 *
 * @param path the path's segments; a {@code *} stands for a name
 * @param parameters the names that its query may have
 * @param needs gives the permission that is needed for that name
 * @param judgesTags whether the handler honours If-Match. Any other change is refused if it has a
 *     tag.
 * @param runsOnShard whether the handler runs on the connection's shard, or on the control loop
 * @param carriesMessages whether the body may be large, and must wait while the node is congested
 */
public record Route(
    HttpMethod method,
    List<String> path,
    List<String> parameters,
    Function<String, Permission> needs,
    Consumer<Exchange> handler,
    boolean judgesTags,
    boolean runsOnShard,
    boolean carriesMessages,
    int maxSettingsBytes) {

  private static final int MAX_SETTINGS_BYTES = 4096;

  /** Room for 10,000 messages of 1 KiB in Base64, with keys and some headers. */
  private static final int MAX_MESSAGES_BYTES = 16 << 20;

  /** {@code line} is a method and a path, as in {@code GET /v1/streams/*}. */
  public static Route of(
      String line, Function<String, Permission> needs, Consumer<Exchange> handler) {
    int space = line.indexOf(' ');
    return new Route(
        HttpMethod.valueOf(line.substring(0, space)),
        List.of(line.substring(space + 1).split("/", -1)),
        List.of(),
        needs,
        handler,
        false,
        false,
        false,
        MAX_SETTINGS_BYTES);
  }

  /** A request with any other parameter is refused. */
  public Route taking(String... names) {
    return new Route(
        method,
        path,
        List.of(names),
        needs,
        handler,
        judgesTags,
        runsOnShard,
        carriesMessages,
        maxSettingsBytes);
  }

  public Route judgingTags() {
    return new Route(
        method,
        path,
        parameters,
        needs,
        handler,
        true,
        runsOnShard,
        carriesMessages,
        maxSettingsBytes);
  }

  public Route onShards() {
    return new Route(
        method,
        path,
        parameters,
        needs,
        handler,
        judgesTags,
        true,
        carriesMessages,
        maxSettingsBytes);
  }

  public Route carryingMessages() {
    return new Route(
        method, path, parameters, needs, handler, judgesTags, true, true, maxSettingsBytes);
  }

  public Route withBodiesUpTo(int bytes) {
    return new Route(
        method, path, parameters, needs, handler, judgesTags, runsOnShard, carriesMessages, bytes);
  }

  int maxBodyBytes() {
    return carriesMessages ? MAX_MESSAGES_BYTES : maxSettingsBytes;
  }

  public static Function<String, Permission> anyone() {
    return name -> new Permission.None();
  }

  public static Function<String, Permission> onCluster(AclOperation operation) {
    return name -> new Permission.OnCluster(operation);
  }

  public static Function<String, Permission> onStream(AclOperation operation) {
    return name -> new Permission.OnStream(operation, name);
  }

  public static Function<String, Permission> onGroup(AclOperation operation) {
    return name -> new Permission.OnGroup(operation, name);
  }
}
