package dev.keelson.peer.identity;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.PeerSettings;
import dev.keelson.peer.transport.HandshakeMessage.Hello;
import dev.keelson.schema.Feature;
import dev.keelson.schema.Release;
import java.util.List;
import java.util.OptionalInt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node's release can work with a peer's, and with its cluster's feature level.
 *
 * <p>A node stops only for a fact about the cluster, or about most of its seeds. A single peer that
 * runs a release too far from this one is merely refused a link, so starting the wrong release on
 * one machine never stops another.
 */
public final class Compatibility {
  private static final Logger LOG = LoggerFactory.getLogger(Compatibility.class);
  private static final long WARNING_GAP_NANOS = Nanos.seconds(10);

  private final Loop loop;
  private final PeerSettings settings;
  private final Release release;
  private int featureLevel = Feature.FIRST_LEVEL;
  private long warnAtNanos;

  Compatibility(Loop loop, PeerSettings settings) {
    this.loop = loop;
    this.settings = settings;
    release = settings.release();
    warnAtNanos = loop.nanos();
  }

  /** The cluster's feature level as far as this node knows it, which its hellos pass on. */
  int featureLevel() {
    return featureLevel;
  }

  /**
   * Takes a level that the cluster has had at some time. Stops this node if that is too high for
   * it. A level that is too low may be old news, so that is left to the controller.
   */
  public void onFeatureLevel(int level) {
    if (canReach(level)) {
      featureLevel = Math.max(featureLevel, level);
    }
  }

  /** Stops this node, because its release cannot run in a cluster at this level. */
  public void refuseFeatureLevel(int level) {
    String advice =
        level > release.featureLevels().max()
            ? "Start a later release, with no lower --max-feature-level."
            : "Start an earlier release, or run `keelson feature raise` first.";
    refuse(
        "the cluster is at feature level %d, but this node (Keelson %s) supports level %s. %s"
            .formatted(level, release.version(), release.featureLevels(), advice));
  }

  /** Whether a link to a node of this cluster may go ahead. */
  boolean admits(Hello peer) {
    if (!canReach(peer.featureLevel())) {
      return false;
    }
    if (!canSpeakWith(peer)) {
      warn(whyCannotSpeakWith(peer));
      return false;
    }
    if (featureLevel > peer.release().featureLevels().max()) {
      warn(
          "node %d runs Keelson %s, which cannot work at this cluster's feature level, %d. Upgrade that node."
              .formatted(peer.node(), peer.release().version(), featureLevel));
      return false;
    }
    return true;
  }

  /** Whether this node, which is empty, could join the member's cluster. */
  boolean couldJoin(Hello member) {
    return canSpeakWith(member) && member.featureLevel() <= release.featureLevels().max();
  }

  /** As {@link #couldJoin}, but stops this node if it could not. */
  boolean requireJoinable(Hello seed) {
    if (!canSpeakWith(seed)) {
      refuseWireVersions(seed);
      return false;
    }
    return canReach(seed.featureLevel());
  }

  /**
   * The highest feature level at which all these seeds, this node among them, can found a cluster.
   * If there is none, this node is stopped.
   */
  OptionalInt requireCommonLevel(List<Hello> seeds) {
    int level =
        seeds.stream().mapToInt(seed -> seed.release().featureLevels().max()).min().orElseThrow();
    for (Hello seed : seeds) {
      if (level < Feature.BASE_LEVEL
          || !canSpeakWith(seed)
          || !seed.release().featureLevels().contains(level)) {
        refuse(
            "the seeds run releases that cannot work together: %s. Start them all on one release."
                .formatted(seeds.stream().map(each -> each.release().version()).toList()));
        return OptionalInt.empty();
      }
    }
    return OptionalInt.of(level);
  }

  boolean canSpeakWith(Hello peer) {
    return release.wireVersions().overlaps(peer.release().wireVersions())
        && !runsBelowBaseLevel(peer);
  }

  /** A node that has no cluster yet knows of no level. */
  private boolean runsBelowBaseLevel(Hello peer) {
    return peer.founding() != null
        && !peer.release().migrates()
        && Math.max(featureLevel, peer.featureLevel()) < Feature.BASE_LEVEL;
  }

  /** Stops this node, because it cannot speak with a seed. */
  void refuseWireVersions(Hello seed) {
    refuse(whyCannotSpeakWith(seed));
  }

  private boolean canReach(int level) {
    if (level > release.featureLevels().max()) {
      refuseFeatureLevel(level);
      return false;
    }
    return true;
  }

  private String whyCannotSpeakWith(Hello peer) {
    if (runsBelowBaseLevel(peer)) {
      return "node %d runs Keelson %s at feature level %d, and an upgrade to %s rolls only from 0.6.0 at level %d. Stop every node, and then start them all on %s. To avoid that stop, start this node on 0.6.0, bring the others to 0.6.0, and run `keelson feature raise` there first."
          .formatted(
              peer.node(),
              peer.release().version(),
              peer.featureLevel(),
              release.version(),
              Feature.BASE_LEVEL,
              release.version());
    }
    return ("node %d runs Keelson %s (wire version %s), and this node runs %s (wire version %s), so"
            + " they cannot speak. Start the older node on the later release. If most nodes are older, stop them all first.")
        .formatted(
            peer.node(),
            peer.release().version(),
            peer.release().wireVersions(),
            release.version(),
            release.wireVersions());
  }

  /** Stops this node, with a reason for its operator. */
  public void refuse(String reason) {
    settings.refusal().accept(reason);
  }

  private void warn(String reason) {
    if (loop.nanos() >= warnAtNanos) {
      warnAtNanos = loop.nanos() + WARNING_GAP_NANOS;
      LOG.warn("Refusing a link: {}", reason);
    }
  }
}
