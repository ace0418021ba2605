package dev.keelson.partition;

import dev.keelson.sim.SimNode;
import java.util.ArrayList;
import java.util.Optional;

/** Asks a simulated node where a partition starts and ends. */
public final class SimExtents {
  private SimExtents() {}

  public static Optional<Extent> of(long partitionId, SimNode asker) {
    var answers = new ArrayList<Optional<Extent>>();
    asker.<Optional<Extent>>request(
        (core, reply) ->
            core.partitions()
                .findExtent(partitionId, found -> reply.accept(Optional.ofNullable(found))),
        Optional.empty(),
        answers::add);
    asker.simulation.await("the extent", () -> !answers.isEmpty());
    return answers.getFirst();
  }
}
