package dev.keelson.http;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.PausedCleanup;
import dev.keelson.cluster.Requester;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.schema.Range;
import dev.keelson.schema.Release;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ending a pause of cleanup while the controller may run an earlier release. */
class ResumptionTest {
  private static final String RESUME = "POST /v1/recovery/resume-cleanup";
  private static final Release PRESENT = Release.ofThisBuild("present");

  /** Its controller carries out a command however late that is. */
  private static final Release EARLIER = new Release("earlier", new Range(1, 2), new Range(1, 2));

  private final Map<Integer, Release> releases = new HashMap<>();
  private final Simulation cluster =
      Simulation.setup(4).releases(id -> releases.getOrDefault(id, EARLIER)).start();
  private final SimHttp http = new SimHttp(cluster);

  /** Holds no replica of the controller. */
  private final SimNode via = cluster.node(4);

  private final List<CommandResult> results = new ArrayList<>();

  @BeforeEach
  void pause() {
    cluster.submit(new Command.PutValue("paused-cleanup", ByteBuffer.allocate(Long.BYTES), false));
    upgrade(4);
  }

  @Test
  void isRefusedUntilTheControllerIsUpgraded() {
    int controller = cluster.leaderOf(Cluster.CONTROLLER_PARTITION).id();
    var refusal = http.connect(via).call(RESUME, "");
    assertThat(refusal.status()).isEqualTo(409);
    assertThat(refusal.text("/detail")).contains("Upgrade node " + controller);
    assertThat(PausedCleanup.isOn(cluster.metadata())).isTrue();

    upgrade(1, 2, 3);

    assertThat(http.connect(via).call(RESUME, "").status()).isEqualTo(204);
    assertThat(PausedCleanup.isOn(cluster.metadata())).isFalse();
  }

  /** The request was taken while the controller was another node. */
  @Test
  void norIsOneThatIsUnderWaySentToAnEarlierController() {
    resume(requesterAsOfNow());

    assertThat(results).containsExactly(new CommandResult.Unavailable());
    assertThat(PausedCleanup.isOn(cluster.metadata())).isTrue();
  }

  /** Some releases say no more of a recovery than of a change to the user's account. */
  @Test
  void oneThatIsSentBackIsNotRepeatedOnceItIsOld() {
    upgrade(1, 2, 3);
    Requester late = requesterAsOfNow();
    String password = "u/" + Operator.ACTOR.user() + "/1";
    cluster.submit(new Command.PutValue(password, ByteBuffer.allocate(8), false));
    cluster.runFor(seconds(2));

    resume(late);

    assertThat(results).containsExactly(new CommandResult.Decided(List.of(Verdict.OVERTAKEN)));
    assertThat(PausedCleanup.isOn(cluster.metadata())).isTrue();
  }

  private Requester requesterAsOfNow() {
    return new Requester(1, via.metadata().version(), via.loop().nanos(), () -> true, () -> true);
  }

  private void resume(Requester requester) {
    via.core().cluster().submit(Operator.ACTOR, requester, PausedCleanup.RESUME, results::add);
    cluster.runFor(seconds(30));
  }

  private void upgrade(int... ids) {
    for (int id : ids) {
      releases.put(id, PRESENT);
      cluster.node(id).restart();
      cluster.awaitReady().runFor(seconds(3));
    }
  }
}
