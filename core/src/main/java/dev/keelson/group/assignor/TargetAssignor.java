package dev.keelson.group.assignor;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.loop.Loops;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.coordinator.group.assignor.RangeAssignor;
import org.apache.kafka.coordinator.group.assignor.UniformAssignor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the assignments of all groups on a node in the background. A large group's takes tens of
 * milliseconds, for which a shard cannot stop. Each group has at most one under way.
 */
public final class TargetAssignor {
  /** The assignors that a member may ask for. The first is the default. */
  public static final List<String> NAMES = List.of(UniformAssignor.NAME, RangeAssignor.NAME);

  private static final Logger LOG = LoggerFactory.getLogger(TargetAssignor.class);

  private final Executor background;
  private final Loops loops;
  private final Function<String, Predicate<String>> topicsVisibleTo;

  /** It belongs to the control loop, where the list of topics is never half changed. */
  private @Nullable TopicCatalog catalog;

  /**
   * Makes an assignor whose work is done by {@code background}.
   *
   * @param topicsVisibleTo is called on the control loop with a user's name. The test that it
   *     returns is used on the background thread, to keep a regular expression from matching a
   *     topic that the user may not describe.
   */
  public TargetAssignor(
      Executor background, Loops loops, Function<String, Predicate<String>> topicsVisibleTo) {
    this.background = background;
    this.loops = loops;
    this.topicsVisibleTo = topicsVisibleTo;
  }

  /**
   * Calls back later, on the caller's loop, with null if the group cannot be given an assignment.
   *
   * @param previousInputs the {@link TargetAssignment#inputs} of the members' previous shares. If
   *     nothing has changed since, they keep those shares.
   */
  public void assign(
      String group,
      Cluster cluster,
      List<TargetAssignment.Member> members,
      long previousInputs,
      Consumer<@Nullable TargetAssignment> done) {
    Consumer<Optional<TargetAssignment>> reply =
        loops.replyHere(found -> done.accept(found.orElse(null)));
    loops
        .control()
        .execute(
            () -> {
              AssignmentJob job = newJob(cluster.metadata(), members);
              background.execute(
                  () -> reply.accept(Optional.ofNullable(attempt(group, job, previousInputs))));
            });
  }

  private AssignmentJob newJob(Metadata metadata, List<TargetAssignment.Member> members) {
    if (catalog == null || catalog.version() != metadata.contentVersion()) {
      catalog = new TopicCatalog(metadata.contentVersion(), List.copyOf(metadata.topics()));
    }
    Map<String, Predicate<String>> visibleByUser = new HashMap<>();
    for (TargetAssignment.Member member : members) {
      if (!member.subscription().regex().isEmpty()) {
        visibleByUser.computeIfAbsent(member.user(), topicsVisibleTo);
      }
    }
    return new AssignmentJob(catalog, members, visibleByUser);
  }

  /** A failure must not stop the node, since the next coordinator would have the same inputs. */
  private static @Nullable TargetAssignment attempt(
      String group, AssignmentJob job, long previousInputs) {
    try {
      return job.run(previousInputs);
    } catch (RuntimeException | StackOverflowError e) {
      LOG.warn("The partitions of the group {} cannot be assigned: {}", group, e.toString());
      return null;
    }
  }
}
