package dev.keelson.cluster.metadata;

import static dev.keelson.cluster.metadata.TopicSetting.CLEANUP_POLICY;
import static dev.keelson.cluster.metadata.TopicSetting.ERRORS_DEADLETTERQUEUE_GROUP_ENABLE;
import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.function.Predicate;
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

  /**
   * The settings of a new stream that asks for {@code own}. Keelson's own get no defaults. A stream
   * for dead letters gets no policy that compacts, since that would remove letters.
   */
  public static TopicSettings beneath(TopicSettings own, ValueFamily.Values metadata) {
    if (own.isReadOnly()) {
      return own;
    }
    TopicSettings defaults = in(metadata);
    boolean isForLetters = Boolean.parseBoolean(own.text(ERRORS_DEADLETTERQUEUE_GROUP_ENABLE));
    return own.with(
        defaults.overridden().stream()
            .filter(setting -> !own.overridden().contains(setting))
            .filter(setting -> !(isForLetters && setting == CLEANUP_POLICY && defaults.compacts()))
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
   * A stream's settings after the edits. MirrorMaker and other tools keep resetting all that they
   * did not set themselves, so a reset is nobody's word. It leaves a setting alone if that has the
   * cluster's default, or keeps more than Keelson's own.
   */
  public static TopicSettings edited(
      TopicSettings before, List<SettingEdit> edits, ValueFamily.Values metadata) {
    TopicSettings defaults = in(metadata);
    Predicate<TopicSetting> hasTheDefault =
        setting ->
            defaults.overridden().contains(setting)
                && defaults.text(setting).equals(before.text(setting));
    return before.with(
        before.withoutWithstood(edits).stream()
            .filter(edit -> !(edit.isReset() && hasTheDefault.test(edit.setting())))
            .toList());
  }
}
