package dev.keelson.cluster.archive;

import dev.keelson.archive.BucketClient;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.Requester;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.loop.Nanos;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Carries out {@code keelson stream restore} for the last deleted stream of one name. A hidden
 * stream only gets a name again. Any other starts again from what the bucket has of it.
 */
record DeletedStream(
    RestoreOrder run, Cluster cluster, BucketClient client, Actor actor, String name) {
  private static final long POLL_NANOS = Nanos.millis(10);

  void restoreAs(String newName) {
    run.lapseUnlessAsked();
    run.report("Asking the controller");
    restoreOnce(cluster.confirmMetadata(), newName);
  }

  private void restoreOnce(BooleanSupplier isConfirmed, String newName) {
    if (!isConfirmed.getAsBoolean()) {
      run.later(POLL_NANOS, () -> restoreOnce(isConfirmed, newName));
    } else {
      cluster.metadata().hiddenTopicsNamed(name).stream()
          .max(Comparator.comparingLong(Topic::hiddenAt))
          .ifPresentOrElse(hidden -> unhide(hidden, newName), () -> restoreFromBucket(newName));
    }
  }

  private void unhide(Topic hidden, String newName) {
    submit(
        requester(),
        new Command.RestoreHidden(hidden.id(), hidden.hiddenAt(), newName),
        hidden.withName(newName),
        _ -> run.end(new RestoreResult.Done(true, null, List.of())));
  }

  private void restoreFromBucket(String newName) {
    run.report("Looking for the backup");
    Requester requester = requester();
    // The grace may end meanwhile. If it has not once the seeds are there, they keep the folders
    // from being emptied: see DeletedPartitions.
    Consumer<RestorePlan.Result> whenPlanned =
        plan -> find(last -> carryOut(plan, last.topic().name(), requester));
    find(
        last ->
            new RestorePlan(
                    run,
                    client,
                    last.metadata(),
                    List.of(last.topic().withDeletion(null).withName(newName)),
                    null,
                    lastJumpOfTerms(),
                    true,
                    whenPlanned)
                .start());
  }

  /**
   * A plan is stale if another order has restored the stream meanwhile, and it was deleted again.
   */
  private Requester requester() {
    long version = cluster.metadata().version();
    return new Requester(
            run.loop().random().nextLong(), version, run.loop().nanos(), run::isWanted, () -> true)
        .onlyIfUnchangedSince(version);
  }

  private void find(Consumer<MetadataFolder.Deleted> ifFound) {
    Metadata present = cluster.metadata();
    run.attempt(
        own ->
            new MetadataFolder(own, client.clusterFolder())
                .findDeleted(
                    name,
                    topic ->
                        present.topicEvenIfHidden(topic.id()) == null
                            && !MetadataFolder.isErased(topic, present)),
        found ->
            found.ifPresentOrElse(
                ifFound,
                () ->
                    run.refuse(
                        "The archive has no deleted stream named %s. It keeps one for --archive-grace, unless it is erased."
                            .formatted(name))),
        failure -> run.refuse("Nothing was restored from the archive: %s.".formatted(failure)));
  }

  /** A recovery of any partition raises its nodes' term ceilings, and so their others' terms. */
  private long lastJumpOfTerms() {
    return cluster.metadata().placements().stream()
        .mapToLong(each -> each.recovery().term())
        .max()
        .orElse(0);
  }

  private void carryOut(RestorePlan.Result plan, String lastName, Requester requester) {
    var command = new Command.RestoreTopic(lastName, plan.topics().getFirst());
    submit(
        requester,
        command,
        command.as().topic(),
        topic -> {
          plan.growths().forEach(growth -> cluster.submit(actor, growth, _ -> {}));
          run.end(
              new RestoreResult.Done(
                  true, null, RestoreResult.End.of(topic, cluster.metadata()).toList()));
        });
  }

  private void submit(Requester requester, Command command, Topic wanted, Consumer<Topic> ifBack) {
    cluster.submit(
        actor,
        requester,
        command,
        result -> {
          Topic topic = cluster.metadata().topic(wanted.name());
          if (topic != null && topic.id().equals(wanted.id())) {
            ifBack.accept(topic);
          } else if (result instanceof CommandResult.Decided decided) {
            run.refuse(
                "%s was not restored. %s".formatted(wanted.name(), explain(decided.verdict())));
          } else {
            run.refuse(
                "The controller did not answer in time. Look whether the stream is back, then ask again.");
          }
        });
  }

  private static String explain(Verdict verdict) {
    return switch (verdict) {
      case ALREADY_EXISTS ->
          "It already exists. If another stream has the name, restore it under a new one with --as.";
      case DONE, NOT_FOUND ->
          "It was deleted, restored or erased meanwhile. Ask again if it is still wanted.";
      default -> verdict.explanation();
    };
  }
}
