package dev.keelson.http.etag;

import dev.keelson.cluster.History;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Problem;
import java.util.List;
import java.util.function.Supplier;

/**
 * The ETag of a list of accounts or nodes: the version of the metadata at which it was read. It
 * holds for a change until that change's own target has had another.
 */
public final class VersionTag {
  private VersionTag() {}

  public static String of(Metadata metadata) {
    return "\"v" + metadata.version() + "\"";
  }

  /** Runs {@code change}, whose commands are held to the tag in the request's If-Match, if any. */
  public static void obey(
      Exchange exchange, Supplier<Metadata> metadata, String target, Runnable change) {
    List<String> tags = EntityTag.requiredBy(exchange.request());
    if (tags == null) {
      change.run();
      return;
    }
    long version =
        tags.stream()
            .filter(tag -> tag.matches("\"v\\d{1,18}\""))
            .mapToLong(tag -> Long.parseLong(tag.substring(2, tag.length() - 1)))
            .max()
            .orElse(-1);
    // The tag may come from a node whose metadata is newer.
    exchange.requireConfirmation(
        () -> {
          holdTo(exchange, metadata.get(), version, target);
          change.run();
        });
  }

  /**
   * Has the controller refuse the request's commands if their target has changed since {@code
   * version}. One from before a restore or a recovery of the controller is refused at once.
   */
  public static void holdTo(Exchange exchange, Metadata metadata, long version, String target) {
    if (version < History.firstVersionOf(metadata) || version > metadata.version()) {
      throw Problem.changedSinceRead(target);
    }
    exchange.onlyIfUnchangedSince(version);
  }
}
