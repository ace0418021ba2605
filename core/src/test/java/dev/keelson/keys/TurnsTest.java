package dev.keelson.keys;

import static dev.keelson.loop.Nanos.millis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Loop;
import dev.keelson.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One user's searches do not starve another's. */
class TurnsTest {
  private final Simulation cluster = Simulation.ofNodes(1);
  private final Loop loop = cluster.node(1).loop();
  private final Turns turns = new Turns(loop);
  private final List<String> served = new ArrayList<>();

  @Test
  void aUserWaitsForOneBlockOfAnothersThousand() {
    IntStream.range(0, 1000).forEach(_ -> ask("greedy", millis(5)));
    ask("ann", millis(5));

    cluster.runFor(millis(9));

    assertThat(served).hasSize(8).contains("ann");
  }

  @Test
  void readsThatHangLetOthersPass() {
    IntStream.range(0, 4).forEach(_ -> ask("bucket", millis(60_000)));
    ask("ann", millis(5));

    cluster.runFor(millis(150));

    assertThat(served).contains("ann");
  }

  @Test
  void aUserTakesOnlyHalfOfThePlaces() {
    var places = new Places(100);

    assertThat(IntStream.range(0, 100).filter(_ -> places.tryTake("greedy"))).hasSize(50);
    assertThat(places.tryTake("ann")).isTrue();
  }

  @Test
  void searchesForLongKeysTakeSeveralPlacesEach() {
    var places = new Places(100);

    assertThat(IntStream.range(0, 100).filter(_ -> places.tryTake("greedy", 10))).hasSize(5);
    places.leave("greedy", 10);
    assertThat(places.tryTake("greedy", 10)).isTrue();
  }

  private void ask(String user, long takesNanos) {
    loop.execute(
        () ->
            turns.await(
                user,
                turn -> {
                  served.add(user);
                  loop.schedule(takesNanos, turn::end);
                }));
  }
}
