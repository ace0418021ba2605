package dev.keelson.mqtt;

import static dev.keelson.cluster.metadata.ValueFamily.ONLY;
import static dev.keelson.cluster.metadata.ValueFamily.TOPIC_RULES;
import static java.util.Objects.requireNonNullElse;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.metadata.LastOpening;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.loop.Nanos;
import dev.keelson.mqtt.topic.KnownRules;
import dev.keelson.mqtt.topic.RuleHistory;
import dev.keelson.mqtt.topic.TopicMap;
import java.util.List;
import java.util.Optional;

/**
 * Notes this node's topic rules in the {@link RuleHistory}. If they are new to the cluster, it
 * makes a {@link LastOpening} before the note, for sessions that hear of that at once, and one
 * after it, for those that have subscribed in between. It does that once, or nodes with different
 * rules would undo each other for ever. One more opening follows a list's end, for shared
 * subscriptions.
 */
final class RulesAnnouncement {
  static final long RETRY_NANOS = Nanos.millis(50);

  private static final long RECHECK_NANOS = Nanos.seconds(1);

  boolean listens;

  private final MqttBroker.Parts parts;
  private final KnownRules rules;
  private volatile boolean isKnown;
  private volatile boolean hasNewRules;
  private boolean hasOpenedBeforeNotes;
  private boolean hasOpened;

  RulesAnnouncement(MqttBroker.Parts parts, KnownRules rules) {
    this.parts = parts;
    this.rules = rules;
    goOnAfter(RETRY_NANOS);
  }

  /**
   * Whether connections must wait, since other nodes' subscribers would not know where this node
   * puts a message. Any loop may ask.
   */
  boolean isAwaited() {
    return !isKnown && rules.history().since(0).areSeveral();
  }

  /** Whether this process has brought the node other rules than it had. Any loop may ask. */
  boolean hasNewRules() {
    return hasNewRules;
  }

  private void goOnAfter(long nanos) {
    parts.control().schedule(nanos, this::goOn);
  }

  private void goOn() {
    if (!parts.door().hasCaughtUp()
        || parts.cluster().metadata().node(parts.cluster().self()) == null) {
      goOnAfter(RETRY_NANOS);
      return;
    }
    Metadata metadata = parts.cluster().metadata();
    List<Command.PutValue> notes =
        rules.history().notesOf(parts.cluster().self(), listens, metadata);
    if (!notes.isEmpty() && !hasOpenedBeforeNotes && lacksOpening(metadata)) {
      submit(openingFor(RuleHistory.NO_LIST), () -> hasOpenedBeforeNotes = true);
    } else if (!notes.isEmpty()) {
      hasNewRules = rules.history().since(0).areSeveral();
      submit(notes.getFirst(), () -> {});
    } else if (lacksOpening(metadata)) {
      submit(openingFor(rules.history().own().digest()), () -> hasOpened = true);
    } else {
      isKnown = true;
      hasOpened = true;
      // A node may be removed, or the note undone by a recovery.
      rules
          .history()
          .noteOfRemoval(metadata)
          .or(() -> openingAfterEnd(metadata))
          .filter(_ -> isFirstNodeUp(metadata))
          .ifPresentOrElse(note -> submit(note, () -> {}), () -> goOnAfter(RECHECK_NANOS));
    }
  }

  private static Command.PutValue openingFor(long digest) {
    return new Command.PutValue(TOPIC_RULES.key(ONLY), TOPIC_RULES.encode(digest), false);
  }

  private Optional<Command.PutValue> openingAfterEnd(Metadata metadata) {
    long ended = rules.history().lastEndVersion();
    return ended > 0 && LastOpening.versionIn(metadata) <= ended
        ? Optional.of(openingFor(openedDigest(metadata)))
        : Optional.empty();
  }

  private static long openedDigest(Metadata metadata) {
    return requireNonNullElse(TOPIC_RULES.get(metadata, ONLY), TopicMap.DEFAULT.digest());
  }

  private boolean isFirstNodeUp(Metadata metadata) {
    return metadata.nodes().stream()
        .noneMatch(each -> each.id() < parts.cluster().self() && parts.cluster().isUp(each.id()));
  }

  private boolean lacksOpening(Metadata metadata) {
    return listens && !hasOpened && rules.history().own().digest() != openedDigest(metadata);
  }

  private void submit(Command.PutValue put, Runnable onDecided) {
    parts
        .cluster()
        .submit(
            Actor.KEELSON,
            put,
            result -> {
              if (result instanceof CommandResult.Decided) {
                onDecided.run();
              }
              goOnAfter(isKnown ? RECHECK_NANOS : RETRY_NANOS);
            });
  }
}
