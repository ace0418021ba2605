package dev.keelson.http.etag;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Request;
import dev.keelson.http.network.Response;
import dev.keelson.schema.Feature;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** ETag and If-Match (RFC 9110, 8.8.3 and 13.1.1). A tag here includes its quotes. */
public final class EntityTag {
  private static final Pattern MEMBER =
      Pattern.compile("\\G[ \\t,]*+((?:W/)?\"[^\"]*+\")[ \\t,]*+");

  /** The body has the tag too, since a proxy that compresses weakens or drops the header. */
  record Tagged(@JsonUnwrapped Object view, String etag) {}

  private EntityTag() {}

  public static Response json(Object view, String tag) {
    return Response.json(new Tagged(view, tag)).withHeader(HttpHeaderNames.ETAG, tag);
  }

  public static boolean isGivenIn(Request request) {
    return request.headers().contains(HttpHeaderNames.IF_MATCH);
  }

  /**
   * Refuses a destructive change that has no If-Match. Only that header tells a request which a
   * proxy delivers an hour late from a new one.
   *
   * @param change what the request would do, as in "Deleting a stream"
   * @param source the path whose GET gives the tag
   */
  public static void requireGiven(Request request, String change, String source) {
    if (!isGivenIn(request)) {
      throw new Problem(
          Problem.Kind.PRECONDITION_REQUIRED,
          "%s needs If-Match, so that it does no harm if it is delivered late. Give the etag from GET %s, or send 'If-Match: *' to make the change whatever has happened since."
              .formatted(change, source));
    }
  }

  /** Below the level of {@code since} there may be nodes and commands that know no such tag. */
  public static void requireGiven(
      Request request, Metadata metadata, Feature since, String change, String source) {
    if (metadata.isOn(since)) {
      requireGiven(request, change, source);
    }
  }

  /** The tags of which one must be current. Null if any will do, as with no If-Match. */
  public static @Nullable List<String> requiredBy(Request request) {
    HttpHeaders headers = request.headers();
    String value =
        isGivenIn(request) ? String.join(",", headers.getAll(HttpHeaderNames.IF_MATCH)) : "*";
    if (value.equals("*")) {
      return null;
    }
    var tags = new ArrayList<String>();
    for (Matcher member = MEMBER.matcher(value); member.find(); ) {
      tags.add(member.group(1));
      if (member.end() == value.length()) {
        return tags;
      }
    }
    throw Problem.badRequest("If-Match must give an ETag as it came, with its quotes.");
  }
}
