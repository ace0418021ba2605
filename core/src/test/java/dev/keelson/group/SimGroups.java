package dev.keelson.group;

import dev.keelson.group.assignor.TargetAssignor;
import dev.keelson.loop.Loop;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.Nanos;
import dev.keelson.sim.SimNode;
import java.util.concurrent.Executor;

/** Consumer groups for a simulated node. */
public final class SimGroups {
  /** The one user who may not describe every topic: none whose name ends with this. */
  static final String GUEST = "guest";

  static final String SECRET = "-secret";

  private SimGroups() {}

  public static Groups on(SimNode node, MemoryAccount heap) {
    return on(node, heap, 64 << 20);
  }

  public static Groups on(SimNode node, MemoryAccount heap, long stateBytes) {
    var core = node.core();
    Loop loop = node.loop();
    return new Groups(
        loop, core::rpcOf, core.partitions(), core.cluster(), heap, stateBytes, settings(loop));
  }

  /** An assignment takes up to 20 ms, so that members come and go while it is computed. */
  public static ConsumerSettings settings(Loop loop) {
    Executor background = task -> loop.schedule(loop.random().nextLong(Nanos.millis(20)), task);
    var assignor =
        new TargetAssignor(
            background,
            loop.loops(),
            user -> topic -> !(user.equals(GUEST) && topic.endsWith(SECRET)));
    return new ConsumerSettings(ConsumerSettings.DEFAULT_SESSION_MILLIS, assignor);
  }
}
