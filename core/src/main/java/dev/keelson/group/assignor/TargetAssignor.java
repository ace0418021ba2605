package dev.keelson.group.assignor;

import dev.keelson.cluster.metadata.Metadata;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
 * milliseconds, for which the loop cannot stop. Each group has at most one under way.
 */
public final class TargetAssignor {
  /** The assignors that a member may ask for. The first is the default. */
  public static final List<String> NAMES = List.of(UniformAssignor.NAME, RangeAssignor.NAME);

  private static final Logger LOG = LoggerFactory.getLogger(TargetAssignor.class);

  private final Executor background;
  private final Executor onLoop;
  private final Function<String, Predicate<String>> topicsVisibleTo;
  private @Nullable TopicCatalog catalog;

  /**
   * Makes an assignor whose work is done by {@code background}.
   *
   * @param topicsVisibleTo is called on the loop with a user's name. The test that it returns is
   *     used on the background thread, to keep a regular expression from matching a topic that the
   *     user may not describe.
   */
  public TargetAssignor(
      Executor background, Executor onLoop, Function<String, Predicate<String>> topicsVisibleTo) {
    this.background = background;
    this.onLoop = onLoop;
    this.topicsVisibleTo = topicsVisibleTo;
  }

  /**
   * Calls back later, on the loop, with null if the group cannot be given an assignment.
   *
   * @param previousInputs the {@link TargetAssignment#inputs} of the members' previous shares. If
   *     nothing has changed since, they keep those shares.
   */
  public void assign(
      String group,
      Metadata metadata,
      List<TargetAssignment.Member> members,
      long previousInputs,
      Consumer<@Nullable TargetAssignment> done) {
    if (catalog == null || catalog.version() != metadata.contentVersion()) {
      catalog = new TopicCatalog(metadata.contentVersion(), List.copyOf(metadata.topics()));
    }
    Map<String, Predicate<String>> visibleByUser = new HashMap<>();
    for (TargetAssignment.Member member : members) {
      if (!member.subscription().regex().isEmpty()) {
        visibleByUser.computeIfAbsent(member.user(), topicsVisibleTo);
      }
    }
    var job = new AssignmentJob(catalog, members, visibleByUser);
    background.execute(
        () -> {
          TargetAssignment target = attempt(group, job, previousInputs);
          onLoop.execute(() -> done.accept(target));
        });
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
