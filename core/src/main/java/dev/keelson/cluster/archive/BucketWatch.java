package dev.keelson.cluster.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.archive.Bucket;
import dev.keelson.archive.BucketClient;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Migration;
import dev.keelson.cluster.archive.Signatures.Match;
import dev.keelson.cluster.archive.Signatures.Site;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.schema.Feature;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node may rely on its bucket, and tells the operator why not. A node runs
 * either way, since no publish may wait for the bucket.
 *
 * <ol>
 *   <li>At the start, it tries each of the four permissions.
 *   <li>The first node to get that far leaves a <i>marker</i> in its bucket, and has the metadata
 *       name it. A bucket without the marker is not the cluster's, whatever its URL.
 *   <li>Each node keeps rewriting one small object. If it finds another writer's bytes there, a
 *       copy of the cluster is running, and each would delete what the other needs.
 *   <li>A copy that ran while this cluster was down has left newer metadata there.
 *   <li>A copy of the bucket has the marker too, but the controller does not write there.
 *   <li>A cluster whose nodes all have new addresses may be a copy, and waits for the operator.
 * </ol>
 */
public final class BucketWatch {
  private static final Logger LOG = LoggerFactory.getLogger(BucketWatch.class);
  private static final int TICKS_PER_CHECK = 30;
  private static final int CHECKS_AFTER_A_MOVE = 5;

  /** Long enough for the copy, which may have been checking slowly, to have written again. */
  private static final int TICKS_AFTER_A_COPY = 3 * TICKS_PER_CHECK;

  private static final long REPEAT_WARNING_NANOS = Nanos.seconds(60);
  private static final long SOON_NANOS = Nanos.millis(50);
  private static final int SIGNATURE_BYTES = 2 * Long.BYTES;

  /** The cluster's marker, and the URL by which the node that wrote it knew the bucket. */
  private record Marker(long id, String url) {}

  private static final ValueFamily<Marker> MARKER =
      ValueFamily.ARCHIVE.as(
          (marker, out) -> out.bits(marker.id).text(marker.url).end(),
          in -> in.end(new Marker(in.bits(), in.text())));

  /**
   * What a check has found: the newest metadata's version, and until when that was current.
   *
   * @param signer compares this process with the one that had signed last
   */
  private record Finding(
      long storedVersion, long currentUntilMillis, Match signer, @Nullable String writeFailure) {}

  /** The bucket has newer metadata than this node, which may only be behind its controller. */
  private record Suspicion(long storedVersion, BooleanSupplier isCurrent) {}

  private final Loop loop;
  private final Cluster cluster;
  private final BucketClient client;
  private final long process;
  private boolean isBusy;
  private boolean isGlancing;
  private boolean hasPermissions;
  private boolean isAtHome;
  private @Nullable Site lastSite;
  private int checksOfSite;
  private boolean hasSigned;
  private long ticks;
  private boolean isCalling;
  private long calledAtTick;
  private long checkAtTick;

  /** When the last check began that has ended. */
  private long checkedSinceNanos = Long.MIN_VALUE;

  private long trustAtTick;
  private long currentUntilMillis;
  private long refreshedAtTick;
  private BucketClient.@Nullable Trouble warnedOf;
  private boolean isWarningOpen;
  private @Nullable Suspicion suspicion;

  public BucketWatch(Loop loop, Cluster cluster, BucketClient client) {

    this.loop = loop;
    this.cluster = cluster;
    this.client = client;
    process = loop.random().nextLong();
    noteCluster();
    cluster.onChange(this::noteCluster);
    loop.execute(this::tick);
    loop.every(client.settings().retryNanos(), this::tick);
  }

  /** The URL under which the cluster began to archive, or null if it never has. */
  public static @Nullable String urlIn(Metadata metadata) {
    Marker marker = MARKER.get(metadata, ValueFamily.ONLY);
    return marker == null ? null : marker.url;
  }

  /**
   * Whether this node has looked for its objects since then, or reports that it cannot. If not, it
   * soon does. A node that has been removed has none, and never looks.
   */
  boolean requireCheckSince(long sinceNanos) {
    long patienceNanos = ArchiveHealth.RETRIES_BEFORE_REPORT * client.settings().retryNanos();
    if (checkedSinceNanos >= sinceNanos
        || cluster.metadata().node(cluster.self()) == null
        || client.isDistrustedFor(patienceNanos)) {
      return true;
    }
    checkAtTick = ticks;
    step();
    return false;
  }

  private void noteCluster() {
    client.setCluster(cluster.metadata().clusterId());
    client.setPacksLongBlocks(cluster.metadata().isOn(Feature.LONG_PACKED_BLOCKS));

    RestoredFrom backup = RestoredFrom.in(cluster.metadata());
    if (backup != null) {
      client.setOrigins(backup.origins());
    }
  }

  private void tick() {
    ticks++;
    client.setHanging(isCalling && ticks - calledAtTick > TICKS_PER_CHECK / 2);
    step();
    glanceIfLeading();
  }

  /**
   * A whole check takes too many requests for every tick. So one node reads just its own signature
   * that often, and checks at once if that has gone. {@link LossChecks} then tells the others.
   */
  private void glanceIfLeading() {
    Node self = cluster.metadata().node(cluster.self());
    LeaderAndEpoch leader = cluster.leaderOf(Cluster.CONTROLLER_PARTITION);
    if (isBusy
        || isGlancing
        || !client.isTrusted()
        || self == null
        || leader == null
        || leader.node() != self.id()) {
      return;
    }
    isGlancing = true;
    client.call(
        bucket -> {
          try {
            return new Signatures(bucket, client.clusterFolder()).ofProcess(self, process);
          } catch (IOException _) {
            return Match.UNKNOWN; // The next check says what fails.
          }
        },
        signer -> {
          isGlancing = false;
          if (signer == Match.UNSIGNED) {
            checkAtTick = ticks;
            step();
          }
        });
  }

  private void step() {
    logChanges();
    if (isBusy) {
      return;
    } else if (!hasPermissions) {
      run(
          this::tryPermissions,
          _ -> {
            hasPermissions = true;
            step();
          });
    } else if (!cluster.isReady() || Migration.holdsUpCopies(cluster.metadata())) {
      stepSoon();
    } else if (client.isTrusted() && ticks < checkAtTick) {
      return;
    } else {
      checkOrClaim(MARKER.get(cluster.metadata(), ValueFamily.ONLY));
    }
  }

  private void stepSoon() {
    isBusy = true;
    loop.schedule(
        SOON_NANOS,
        () -> {
          isBusy = false;
          step();
        });
  }

  private void checkOrClaim(@Nullable Marker marker) {
    if (marker == null) {
      run(this::writeMarker, this::claim);
      return;
    }
    client.setMarker(client.clusterFolder() + nameOf(marker), marker.url);
    Node self = cluster.metadata().node(cluster.self());
    if (self == null) {
      return;
    } else if (!isAtHome) {
      checkSite(self);
      return;
    }
    boolean expectsOwn = hasSigned;
    long beganNanos = loop.nanos();
    long damageSinceNanos = beganNanos - ArchiveHealth.DAMAGE_SHOWN_NANOS;
    run(
        bucket -> {
          client.requireMarker(bucket);
          client.checkLastStored();
          client.reviewDamage(bucket, damageSinceNanos);
          var folder = new MetadataFolder(bucket, client.clusterFolder());
          MetadataFolder.Mark newest = folder.newest().orElse(new MetadataFolder.Mark(0, 0));
          long untilMillis = folder.currentUntilMillis(newest);
          var signatures = new Signatures(bucket, client.clusterFolder());
          Match signer = expectsOwn ? signatures.ofProcess(self, process) : Match.SAME;
          try {
            signatures.sign(self, process);
            return new Finding(newest.version(), untilMillis, signer, null);
          } catch (IOException e) {
            return new Finding(
                newest.version(), untilMillis, signer, String.valueOf(e.getMessage()));
          }
        },
        finding -> {
          checkedSinceNanos = beganNanos;
          onChecked(finding);
        });
  }

  /** Peers may have yet to register or to be heard from, so a doubtful case must last a while. */
  private void checkSite(Node self) {
    List<Node> members = List.copyOf(cluster.metadata().nodes());
    List<Node> upPeers =
        members.stream()
            .filter(
                node ->
                    node.id() != self.id()
                        && cluster.isUp(node.id())
                        && (cluster.isSyncedWithController() || cluster.isRestoring()))
            .toList();
    run(
        bucket -> {
          client.requireMarker(bucket);
          Site site = new Signatures(bucket, client.clusterFolder()).siteOf(self, upPeers, members);
          client.requireMarker(bucket);
          return site;
        },
        site -> {
          checksOfSite = site == lastSite ? checksOfSite + 1 : 1;
          lastSite = site;
          boolean hasLasted = checksOfSite >= CHECKS_AFTER_A_MOVE;
          isAtHome = site == Site.SAME || (site == Site.PARTLY_MOVED && hasLasted);
          if (isAtHome) {
            step();
          } else if (hasLasted) {
            client.distrust(
                "no node that is up has the address from which it last wrote there, so this may be a copy of the cluster. Give a copy a bucket of its own. If the cluster has only moved, delete the folder %snodes there"
                    .formatted(client.clusterFolder()));
          }
        });
  }

  private <T> void run(BucketClient.Job<T> job, Consumer<T> ifDone) {
    isBusy = true;
    isCalling = true;
    calledAtTick = ticks;
    client.call(
        job,
        result -> {
          isBusy = false;
          isCalling = false;
          client.setRefusesOnlyWrites(false);
          if (result != null) {
            ifDone.accept(result);
          }
          logChanges();
        });
  }

  private boolean tryPermissions(Bucket bucket) throws IOException {
    String key = "checks/" + HexFormat.of().toHexDigits(process);
    bucket.list("checks/", "");
    bucket.delete(
        List.of(key)); // First, so that a node which may not delete leaves nothing behind.
    bucket.put(key, List.of(signature()));
    boolean isKept = Arrays.equals(readSignature(bucket, key), signature());
    bucket.delete(List.of(key));
    if (!isKept) {
      throw new IOException("it does not give back what was written");
    }
    return true;
  }

  private Marker writeMarker(Bucket bucket) throws IOException {
    var marker = new Marker(process, client.settings().url());
    bucket.put(client.clusterFolder() + nameOf(marker), List.of(marker.url.getBytes(UTF_8)));
    return marker;
  }

  private void claim(Marker marker) {
    isBusy = true;
    var put = new Command.PutValue(MARKER.key(ValueFamily.ONLY), MARKER.encode(marker), true);
    cluster.submit(Actor.KEELSON, put, _ -> stepSoon());
  }

  private static String nameOf(Marker marker) {
    return "marker-" + HexFormat.of().toHexDigits(marker.id);
  }

  private byte[] signature() {
    byte[] bytes = new byte[SIGNATURE_BYTES];
    ByteBuffer.wrap(bytes).putLong(process).putLong(~process);
    return bytes;
  }

  private static byte[] readSignature(Bucket bucket, String key) throws IOException {
    try (InputStream in = bucket.get(key, 0, SIGNATURE_BYTES)) {
      return in.readNBytes(SIGNATURE_BYTES);
    } catch (Bucket.BadObjectException _) {
      return new byte[0];
    }
  }

  private boolean isOvertaken(long storedVersion) {
    if (storedVersion <= cluster.metadata().version()) {
      suspicion = null;
    } else if (suspicion == null || suspicion.storedVersion <= cluster.metadata().version()) {
      suspicion = new Suspicion(storedVersion, cluster.confirmMetadata());
      checkAtTick = ticks + 2;
    }
    return suspicion != null && suspicion.isCurrent.getAsBoolean();
  }

  /** The controller writes twice between two checks, unless it or the bucket is down. */
  private void noteFreshness(Finding finding) {
    if (finding.currentUntilMillis != currentUntilMillis
        || !client.isTrusted()
        || cluster.isRestoring()
        || !cluster.isSyncedWithController()) {
      currentUntilMillis = finding.currentUntilMillis;
      refreshedAtTick = ticks;
    }
    client.setAbandoned(ticks - refreshedAtTick >= 2 * TICKS_PER_CHECK);
    checkAtTick = client.isAbandoned() ? ticks + 2 : checkAtTick;
  }

  private void onChecked(Finding finding) {
    hasSigned |= finding.writeFailure == null;
    checkAtTick = ticks + TICKS_PER_CHECK;
    noteFreshness(finding);
    if (finding.signer == Match.UNSIGNED) {
      client.noteLoss();
    }
    trustAtTick = finding.signer == Match.OTHER ? ticks + TICKS_AFTER_A_COPY : trustAtTick;
    if (ticks < trustAtTick) {
      client.noteCopy();
      client.distrust(
          "another process writes there as node %d of this cluster. Stop the nodes that were started from copies of this cluster's disks"
              .formatted(cluster.self()));
    } else if (isOvertaken(finding.storedVersion)) {
      client.noteCopy();
      client.distrust(
          "it has newer metadata than this cluster, so a copy of the cluster has used it. Stop one of the two. To go on with this one, delete the folder %smetadata there"
              .formatted(client.clusterFolder()));
    } else if (finding.writeFailure != null) {
      client.distrust(finding.writeFailure);
      client.setRefusesOnlyWrites(hasSigned);
    } else {
      client.trust();
    }
  }

  private void logChanges() {
    BucketClient.Trouble failure = client.lastFailure();
    if (failure != null
        && (warnedOf == null || failure.atNanos() - warnedOf.atNanos() > REPEAT_WARNING_NANOS)) {
      warnedOf = failure;
      isWarningOpen = true;
      LOG.error(
          "This node cannot use the archive {}: {}. Until it can, it keeps its messages on its disk.",
          client.settings().url(),
          failure.what());
    } else if (isWarningOpen && client.isTrusted()) {
      isWarningOpen = false;
      LOG.info("The archive {} works", client.settings().url());
    }
  }
}
