package dev.keelson.http.network;

import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A request's head, matched to a route.
 *
 * @param name what stood in the path where the route has a {@code *}, or else empty
 */
public record Request(
    Route route, String name, Map<String, List<String>> query, HttpHeaders headers) {
  Permission needed() {
    return route.needs().apply(name);
  }

  public @Nullable String parameter(String key) {
    return single(key, query.getOrDefault(key, List.of()));
  }

  public long parameter(String key, long min, long max, long otherwise) {
    String text = parameter(key);
    return text == null ? otherwise : number(key, text, min, max);
  }

  public @Nullable String header(String key) {
    return single(key, headers.getAll(key));
  }

  public static long number(String what, String text, long min, long max) {
    try {
      long value = Long.parseLong(text);
      if (value >= min && value <= max) {
        return value;
      }
    } catch (NumberFormatException e) {
      // Reported below, like a number that is out of range.
    }
    throw Problem.badRequest(
        what + " is '" + text + "'. Give a whole number from " + min + " to " + max + ".");
  }

  private static @Nullable String single(String key, List<String> values) {
    if (values.size() > 1) {
      throw Problem.badRequest(key + " is given more than once.");
    }
    return values.isEmpty() ? null : values.getFirst();
  }
}
