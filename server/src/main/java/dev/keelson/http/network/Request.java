package dev.keelson.http.network;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.nio.charset.CharacterCodingException;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A request's head, matched to a route.
 *
 * @param name what stood in the path where the route has a {@code *}, or else empty
 * @param query with one character for each byte
 */
public record Request(
    Route route, String name, Map<String, List<String>> query, HttpHeaders headers) {
  private static final String WITH_WEIGHT = "(?!.*;\\s*q=0(\\.0*)?\\s*(;|$))\\s*(;.*)?";
  private static final Pattern EVENTS = Pattern.compile("(?i)text/event-stream" + WITH_WEIGHT);
  private static final Pattern GZIP = Pattern.compile("(?i)gzip" + WITH_WEIGHT);

  Permission needed() {
    return route.needs().apply(name);
  }

  public @Nullable String parameter(String key) {
    String bytes = single(key, query.getOrDefault(key, List.of()));
    return bytes == null ? null : text(key, bytes);
  }

  /** A parameter that is true or false, and false if it is absent. */
  public boolean flag(String key) {
    String text = parameter(key);
    if (text != null && !text.equals("true") && !text.equals("false")) {
      throw Problem.badRequest("%s is '%.100s'. Give true or false.".formatted(key, text));
    }
    return "true".equals(text);
  }

  /** A parameter that need not be text. */
  public byte @Nullable [] binaryParameter(String key) {
    String bytes = single(key, query.getOrDefault(key, List.of()));
    return bytes == null ? null : bytes.getBytes(ISO_8859_1);
  }

  /** Reads UTF-8 strictly. With a replacement character, different names would become the same. */
  public static String text(String what, String bytes) {
    if (bytes.chars().allMatch(each -> each < 0x80)) {
      return bytes;
    }
    try {
      return UTF_8.newDecoder().decode(ISO_8859_1.encode(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw Problem.badRequest(what + " is not UTF-8.");
    }
  }

  public long parameter(String key, long min, long max, long otherwise) {
    String text = parameter(key);
    return text == null ? otherwise : number(key, text, min, max);
  }

  public @Nullable String header(String key) {
    return headers.contains(key) ? single(key, headers.getAll(key)) : null;
  }

  public boolean wantsEvents() {
    return acceptsEvents(headers);
  }

  /** Whether Accept names the type of server-sent events, with a weight above 0. */
  static boolean acceptsEvents(HttpHeaders headers) {
    return accepts(headers.getAll(HttpHeaderNames.ACCEPT), EVENTS);
  }

  public boolean acceptsGzip() {
    return accepts(headers.getAll(HttpHeaderNames.ACCEPT_ENCODING), GZIP);
  }

  boolean isGzipped() {
    if (!headers.contains(HttpHeaderNames.CONTENT_ENCODING)) {
      return false;
    }
    String codings = String.join(",", headers.getAll(HttpHeaderNames.CONTENT_ENCODING));
    return codings.equalsIgnoreCase("gzip") || codings.equalsIgnoreCase("x-gzip");
  }

  private static boolean accepts(List<String> lists, Pattern wanted) {
    return lists.stream()
        .flatMap(value -> Arrays.stream(value.split(",")))
        .anyMatch(range -> wanted.matcher(range.strip()).matches());
  }

  public static long time(String what, String text) {
    try {
      // A plus sign that was not escaped arrives as a space.
      return OffsetDateTime.parse(text.replace(' ', '+')).toInstant().toEpochMilli();
    } catch (DateTimeException | ArithmeticException e) {
      throw Problem.badRequest(
          "%s is '%.100s'. Give a time with its zone, such as 2027-01-05T09:30:00Z."
              .formatted(what, text));
    }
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
        "%s is '%.100s'. Give a whole number from %d to %d.".formatted(what, text, min, max));
  }

  private static @Nullable String single(String key, List<String> values) {
    if (values.size() > 1) {
      throw Problem.badRequest(key + " is given more than once.");
    }
    return values.isEmpty() ? null : values.getFirst();
  }
}
