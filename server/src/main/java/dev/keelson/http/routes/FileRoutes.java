package dev.keelson.http.routes;

import static org.apache.kafka.common.acl.AclOperation.DESCRIBE;

import dev.keelson.http.network.Permission;
import dev.keelson.http.network.Response;
import dev.keelson.http.network.Route;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/** The console and the API's description. They are read once, at start. */
public final class FileRoutes {
  private static final List<String> CONSOLE =
      List.of(
          """
          index.html icon.svg console.css
          access.js api.js charts.js console.js dom.js format.js group.js groups.js health.js map.js
          messages.js nodes.js overview.js pages.js partitions.js queues.js reader.js settings.js stream.js
          streams.js timeline.js widgets.js
          clients.js keys.js message-list.js publish.js traffic.js
          """
              .strip()
              .split("\\s+"));

  /** The console shows what devices wrote, so the browser is told to run nothing but our files. */
  private static final String POLICY = "default-src 'self'; frame-ancestors 'none'";

  private FileRoutes() {}

  public static List<Route> load() {
    var routes = new ArrayList<Route>();
    routes.add(serve("/openapi.yaml", "openapi.yaml", Route.anyone()));
    for (String file : CONSOLE) {
      String path = file.equals("index.html") ? "/" : "/console/" + file;
      routes.add(serve(path, "console/" + file, Route.onCluster(DESCRIBE)));
    }
    return routes;
  }

  private static Route serve(String path, String resource, Function<String, Permission> needs) {
    byte[] content = read(resource);
    String type = typeOf(resource);
    return Route.of(
        "GET " + path,
        needs,
        exchange ->
            exchange.reply(
                new Response(HttpResponseStatus.OK, type, content)
                    .withHeader(HttpHeaderNames.CONTENT_SECURITY_POLICY, POLICY)));
  }

  private static String typeOf(String resource) {
    return switch (resource.substring(resource.lastIndexOf('.') + 1)) {
      case "html" -> "text/html; charset=utf-8";
      case "css" -> "text/css; charset=utf-8";
      case "js" -> "text/javascript; charset=utf-8";
      case "svg" -> "image/svg+xml";
      case "yaml" -> "application/yaml";
      default -> throw new IllegalArgumentException("no media type for " + resource);
    };
  }

  private static byte[] read(String resource) {
    try (InputStream in = FileRoutes.class.getResourceAsStream(resource)) {
      return Objects.requireNonNull(in, resource).readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
