package dev.keelson.http.etag;

import dev.keelson.cluster.metadata.Topic;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Request;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A stream's ETag: its id, and the version of the metadata at which it was read. */
public record StreamTag(String streamId, long version) {
  private static final Pattern FORM = Pattern.compile("\"([0-9a-f-]{36})\\.(\\d{1,18})\"");

  private static final StreamTag OF_NO_STREAM = new StreamTag("", 0);

  /** The newest tag in the request's If-Match, or null if that sets no condition. */
  public static @Nullable StreamTag requiredBy(Request request) {
    List<String> tags = EntityTag.requiredBy(request);
    return tags == null ? null : newest(tags);
  }

  private static StreamTag newest(List<String> tags) {
    return tags.stream()
        .map(FORM::matcher)
        .filter(Matcher::matches)
        .map(tag -> new StreamTag(tag.group(1), Long.parseLong(tag.group(2))))
        .max(Comparator.comparingLong(StreamTag::version))
        .orElse(OF_NO_STREAM);
  }

  /** Refuses a request whose If-Match names another stream, such as an earlier one of that name. */
  public static void requireSameStream(Request request, Topic topic) {
    if (!allows(request, topic)) {
      throw Problem.changedSinceRead(topic.name());
    }
  }

  /** Whether the request has no If-Match, or one that names this stream at any version. */
  public static boolean allows(Request request, Topic topic) {
    StreamTag tag = requiredBy(request);
    return tag == null || tag.streamId.equals(topic.id().toString());
  }

  public String text() {
    return "\"" + streamId + "." + version + "\"";
  }
}
