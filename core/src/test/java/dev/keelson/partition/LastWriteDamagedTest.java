package dev.keelson.partition;

import static dev.keelson.loop.Nanos.seconds;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.SimDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * After a power cut no peer may have heard of a log's last write. If a bit of it flips, two of the
 * three replicas lack a saved message, and must not elect without the third, however late it is.
 */
class LastWriteDamagedTest {
  private static final String TEXT = "parcel 7 left the depot";

  static LongStream seeds() {
    return LongStream.range(0, 50);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void messageOutlivesAPowerCutAndAFlippedBitOnOneOfItsTwoDisks(long seed) {
    messageOutlives(seed, disk -> damageTheText(disk, disk::flipBit));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7})
  void messageOutlivesAPowerCutAndABadSectorOnOneOfItsTwoDisks(long seed) {
    messageOutlives(seed, disk -> damageTheText(disk, disk::spoilSector));
  }

  private static void messageOutlives(long seed, Consumer<SimDisk> damage) {
    var cluster = Simulation.setup(3).seed(seed).start().withStream("scans");
    cluster.runFor(seconds(2));
    List<SimNode> followers = cluster.followersOf("scans");
    SimNode laggard = followers.get((int) (seed % 2));
    SimNode damaged =
        seed % 4 < 2 ? cluster.leaderOf("scans") : followers.get(1 - (int) (seed % 2));
    laggard.disk().freeze();
    Publish publish = cluster.publish("scans", TEXT);
    cluster.await("the publish", publish::isSaved);

    cluster.nodes().forEach(SimNode::cutPower);
    damaged.rot(damage);
    laggard.disk().thaw();
    damaged.start();
    laggard.start();
    cluster.runFor(seconds(10));
    cluster.nodes().forEach(SimNode::start);

    assertThat(cluster.readAll("scans")).containsExactly(TEXT);
  }

  private static void damageTheText(SimDisk disk, ObjIntConsumer<String> damage) {
    for (String name : disk.files(SimDisk.Kind.WAL)) {
      try (Disk.File file = disk.open(name)) {
        var bytes = ByteBuffer.allocate((int) file.size());
        file.read(bytes, 0);
        int position = new String(bytes.array(), ISO_8859_1).indexOf(TEXT);
        if (position >= 0) {
          damage.accept(name, position);
          return;
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    throw new AssertionError("the text is in no log file");
  }
}
