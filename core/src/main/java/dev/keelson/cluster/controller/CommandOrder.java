package dev.keelson.cluster.controller;

import dev.keelson.cluster.AccountKeys;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.PausedCleanup;
import dev.keelson.cluster.Requester;
import dev.keelson.cluster.ReturnedStreams;
import dev.keelson.cluster.controller.ControllerRequest.Basis;
import dev.keelson.cluster.metadata.Change.Footprint;
import dev.keelson.cluster.metadata.Change.Receipt;
import dev.keelson.cluster.metadata.Hash;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.QueueSettings;
import dev.keelson.cluster.metadata.StreamDefaults;
import dev.keelson.cluster.metadata.Topic;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a command from being carried out over a later one, or for a user whose rights have changed.
 * Each receipt names its command's targets, so any controller can tell what has been changed since
 * a version. To compare values would not do, since they can be back as they were.
 */
record CommandOrder(MetadataDelta delta) {
  /** A receipt is small, so that of a command with more targets says that it may have any. */
  private static final int MAX_RECORDED_TARGETS = 500;

  private static final String ACCOUNT = "account/";

  /** Stands for the accounts of all users. No user has this name. */
  private static final String ALL_ACCOUNTS = account("/");

  /** Among a receipt's targets if its command only made what did not exist. */
  private static final int ONLY_ADDED = hash("added/");

  /** The receipt for a change that no client has asked for, and that may alter anyone's rights. */
  Receipt receiptForAllAccounts(long request) {
    var footprint = new Footprint(0, List.of(hash(ALL_ACCOUNTS)));
    return new Receipt(request, delta.version(), List.of(), footprint);
  }

  /** What is revoked from everyone is revoked from each user. */
  private static boolean isAimedAt(String name, Set<Integer> targets) {
    return targets.contains(hash(name))
        || (name.startsWith(ACCOUNT) && targets.contains(hash(account(AccountKeys.EVERYONE))));
  }

  /** Call this before the command is carried out. */
  List<Integer> targetsOf(Command command) {
    List<Integer> targets = namesIn(command).map(CommandOrder::hash).distinct().toList();
    boolean onlyAdds =
        command instanceof Command.CreateTopics
            || (command instanceof Command.PutValue put && !delta.hasValue(put.key()));
    return onlyAdds && !targets.isEmpty()
        ? Stream.concat(targets.stream(), Stream.of(ONLY_ADDED)).toList()
        : targets;
  }

  /**
   * Whether a command could undo what another connection has done since {@code version}. Clients
   * often make a stream or a user on one connection and set it up on another, and some do not
   * retry. So what only added counts only against a deletion. If the client asks only once, its
   * deletion is refused only for a stream that has been made again.
   */
  boolean mayUndoOthers(Command command, Requester requester, long version) {
    if (isHarmless(command)) {
      return false;
    }
    var basis = new Basis(requester.id(), version);
    boolean deletes = command instanceof Command.DeleteTopics;
    if (deletes && requester.asksOnce()) {
      return replacedSince(basis).affect(namesIn(command));
    }
    Predicate<Footprint> counts = each -> deletes || !each.targets().contains(ONLY_ADDED);
    return changesSince(basis, counts).affect(namesIn(command));
  }

  /** What other connections have changed and then made. In between, it must have been deleted. */
  private Changes replacedSince(Basis basis) {
    Set<Integer> changed = new HashSet<>();
    Set<Integer> replaced = new HashSet<>();
    for (Receipt receipt : delta.receiptsAfter(basis.version()).reversed()) {
      Footprint footprint = receipt.footprint();
      if (footprint == null || footprint.requester() == basis.requester()) {
        continue;
      }
      if (footprint.targets().contains(ONLY_ADDED)) {
        footprint.targets().stream().filter(changed::contains).forEach(replaced::add);
      } else {
        changed.addAll(footprint.targets());
      }
    }
    return new Changes(replaced, changesSince(basis, _ -> false).isUnknown());
  }

  /** To refuse a longer retention could lose messages, and to carry it out late cannot. */
  private boolean isHarmless(Command command) {
    if (command instanceof Command.AlterSettings(var id, var edits)) {
      Topic topic = delta.topic(id);
      return topic != null && PausedCleanup.keepsAsMuchAfter(edits, topic, delta);
    }
    return command instanceof Command.CreateTopics;
  }

  /** What other connections have changed. If {@code isUnknown}, that may be anything. */
  private record Changes(Set<Integer> targets, boolean isUnknown) {
    boolean affect(Stream<String> names) {
      return names.anyMatch(name -> isUnknown || isAimedAt(name, targets));
    }
  }

  private Changes changesSince(Basis basis, Predicate<Footprint> counts) {
    boolean isUnknown = false;
    boolean isUnderWay = false;
    Set<Integer> changed = new HashSet<>();
    for (Receipt receipt : delta.receiptsAfter(basis.version())) {
      Footprint footprint = receipt.footprint();
      if (footprint == null) {
        isUnknown = true;
      } else if (footprint.requester() == basis.requester()) {
        isUnderWay = true;
      } else if (counts.test(footprint)) {
        changed.addAll(footprint.targets());
      }
    }
    // A request of thousands of commands pushes out receipts by itself, and has not been waiting.
    return new Changes(changed, isUnknown || (isForgotten(basis) && !isUnderWay));
  }

  private boolean isForgotten(Basis basis) {
    return delta.committed().receiptsForgottenUpTo() > basis.version();
  }

  static @Nullable Footprint footprint(@Nullable Basis basis, List<Integer> targets) {
    return targets.stream().filter(target -> target != ONLY_ADDED).count() > MAX_RECORDED_TARGETS
        ? null
        : new Footprint(basis == null ? 0 : basis.requester(), targets);
  }

  /** Null if nothing on which the command rests has changed since its basis. */
  ControllerReply.@Nullable Stale objection(
      Actor actor, Command command, Basis basis, List<Integer> targets) {
    Metadata committed = delta.committed();
    long recoveredAt =
        Objects.requireNonNull(committed.placement(Cluster.CONTROLLER_PARTITION))
            .recovery()
            .version();
    Changes changes = changesSince(basis, _ -> true);
    boolean overtaken = !targets.isEmpty() && changes.affect(namesIn(command));
    // After a recovery or a merge, the settings may not be those that the operator has checked.
    boolean hasHistoryChanged =
        recoveredAt > basis.version() || changes.targets().contains(hash(ALL_ACCOUNTS));
    overtaken |= hasHistoryChanged && command.equals(PausedCleanup.RESUME);
    boolean rightsMayDiffer =
        isForgotten(basis) || hasHistoryChanged || changes.affect(accountsOf(actor.user()));
    return overtaken || rightsMayDiffer
        ? new ControllerReply.Stale(delta.versionSoFar(), overtaken)
        : null;
  }

  /** A stream goes by its name, so that a command for one also conflicts with its namesake's. */
  private Stream<String> namesIn(Command command) {
    return switch (command) {
      case Command.CreateTopics(var topics, boolean validateOnly) ->
          topics.stream()
              .map(Command.NewTopic::name)
              .filter(name -> !validateOnly && delta.topic(name) == null);
      case Command.DeleteTopics(var ids, _) -> ids.stream().flatMap(id -> nameOf(delta.topic(id)));
      case Command.AddPartitions add ->
          nameOf(add.validateOnly() ? null : delta.topic(add.topic()));
      case Command.AlterSettings alter -> nameOf(delta.topic(alter.topic()));
      case Command.Unpin(var id) -> nameOf(delta.topic(id));
      case Command.Reassign(var moves) ->
          moves.stream().flatMap(move -> nameOf(delta.committed().topicOf(move.partitionId())));
      case Command.DrainNode(int node) -> Stream.of("node/" + node);
      case Command.ResumeNode(int node) -> Stream.of("node/" + node);
      case Command.RemoveNode(int node) -> Stream.of("node/" + node);
      case Command.DeclareDead(int node) -> Stream.of("node/" + node);
      case Command.PutValue put ->
          Stream.concat(
              Stream.of(valueAt(put.key())),
              ReturnedStreams.filledBy(put.key(), delta).map(Topic::name).stream());
      case Command.AlterQueueSettings alter ->
          Stream.of(valueAt(QueueSettings.STORED.key(alter.group())));
      case Command.AlterStreamDefaults _ -> Stream.of(valueAt(StreamDefaults.STORED.prefix()));
      case Command.DeleteValue(String key) -> Stream.of(valueAt(key));
      case Command.AlterQuotas(var user, var limits, var removed) ->
          Stream.concat(
              Stream.of("quotas/" + user),
              Stream.concat(limits.keySet().stream(), removed.stream())
                  .sorted()
                  .map(quota -> valueAt(quota.key(user))));
      // A deleted stream is found by any name that it has had, so its restores conflict by its id.
      case Command.RestoreTopic restore ->
          Stream.of("stream/" + restore.as().topic().id(), restore.as().topic().name());
      case Command.RestoreHidden restore -> Stream.of("stream/" + restore.topic(), restore.name());
      case Command.EraseHidden erase -> Stream.of("stream/" + erase.topic());
      case Command.RestoreBackup _ -> Stream.empty();
      case Command.SetFeatureLevel _ -> Stream.of("level/");
      // A recovery's orders name the placements for which they were planned.
      case Command.Recover _, Command.Report _ -> Stream.empty();
    };
  }

  private static Stream<String> nameOf(@Nullable Topic topic) {
    return Stream.ofNullable(topic).map(Topic::name);
  }

  private static String valueAt(String key) {
    String user = AccountKeys.userOf(key);
    return user == null ? "value/" + key : account(user);
  }

  /** A device's rights are also its fleet's. */
  private static Stream<String> accountsOf(String user) {
    Stream<String> fleet = Stream.ofNullable(AccountKeys.fleetOf(user)).map(AccountKeys::anyDevice);
    return Stream.concat(Stream.of(user), fleet).map(CommandOrder::account);
  }

  private static String account(String user) {
    return ACCOUNT + user;
  }

  private static int hash(String name) {
    return (int) Hash.of(name);
  }
}
