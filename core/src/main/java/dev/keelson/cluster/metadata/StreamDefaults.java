package dev.keelson.cluster.metadata;

import static dev.keelson.cluster.metadata.TopicSetting.CLEANUP_POLICY;
import static java.util.Objects.requireNonNullElse;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings that an operator has chosen for new streams. The controller copies them into each
 * stream that it creates, so a change of them changes no stream. See journal/stream-defaults.md.
 */
public final class StreamDefaults {
  public static final ValueFamily<TopicSettings> STORED =
      ValueFamily.STREAM_DEFAULTS.as(
          (settings, out) -> ChangeFormat.write(out, settings), ChangeFormat::readSettings);

  private StreamDefaults() {}

  public static TopicSettings in(ValueFamily.Values metadata) {
    return requireNonNullElse(STORED.get(metadata, ValueFamily.ONLY), TopicSettings.DEFAULT);
  }

  /** The settings of a new stream that asks for {@code own}. Keelson's own get no defaults. */
  public static TopicSettings beneath(TopicSettings own, ValueFamily.Values metadata) {
    if (own.isReadOnly()) {
      return own;
    }
    TopicSettings defaults = in(metadata);
    return own.with(
        defaults.overridden().stream()
            .filter(setting -> !own.overridden().contains(setting))
            .map(setting -> SettingEdit.set(setting, defaults.text(setting)))
            .toList());
  }

  /** Why a new stream cannot have {@code own} beside the defaults, or null if it can. */
  public static @Nullable String conflictWith(
      TopicSettings own, int replicas, ValueFamily.Values metadata) {
    String objection = beneath(own, metadata).objection(replicas, metadata);
    return objection == null
        ? null
        : objection + " See `keelson defaults show`, and give this stream a value of its own.";
  }

  /**
   * A stream's settings after the edits. A setting that is reset takes the cluster's default, since
   * MirrorMaker and other tools keep resetting all that they did not set themselves.
   *
   * <p>The guards against keeping less know only {@link TopicSettings#with}. So the result keeps as
   * much as that gives, or else as much as {@code before}, unless those guards have objected. A
   * policy is then judged by itself: to delete by time is no safe stand-in for compaction.
   */
  public static TopicSettings edited(
      TopicSettings before, List<SettingEdit> edits, ValueFamily.Values metadata) {
    TopicSettings plain = before.with(edits);
    TopicSettings filled = beneath(plain, metadata);
    for (TopicSetting setting : filled.overridden()) {
      if (!before.overridden().contains(setting)) {
        filled = filled.withSettingOf(plain, setting);
      }
    }
    if (filled.keepsAsMuchAs(before)) {
      return filled;
    } else if (!plain.keepsAsMuchAs(before)
        && before.withSettingOf(filled, CLEANUP_POLICY).keepsAsMuchAs(before)) {
      plain = plain.withSettingOf(filled, CLEANUP_POLICY);
    }
    return plain.withWhatKeepsMore(filled);
  }
}
