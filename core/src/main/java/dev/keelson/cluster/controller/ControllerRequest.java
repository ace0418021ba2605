package dev.keelson.cluster.controller;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.AuditRecord;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.RecoveryOrder;
import dev.keelson.cluster.RestoredTopic;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.ChangeFormat;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.QueueSettings;
import dev.keelson.cluster.metadata.Quota;
import dev.keelson.cluster.transfer.Fragment;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a node asks of the controller. */
public sealed interface ControllerRequest {

  /**
   * A command, which must not be carried out twice.
   *
   * @param id random, and the same each time that it is sent
   * @param sinceVersion the sender's metadata version before the first attempt. Any receipt is
   *     newer.
   * @param repeated whether an earlier attempt may have been carried out
   * @param basis null if no client waits for it
   */
  record Submit(
      long id,
      long sinceVersion,
      boolean repeated,
      Command command,
      Actor actor,
      @Nullable Basis basis)
      implements ControllerRequest {}

  /** At this version of the metadata the client was still waiting, and its request was allowed. */
  record Basis(long requester, long version) {}

  /**
   * Answered with a verdict for each node.
   *
   * @param starts of the nodes that want theirs recorded. See {@link RecordedStart#mayReplace}.
   */
  record Register(List<Node> nodes, Map<Integer, RecordedStart> starts)
      implements ControllerRequest {
    public Register(List<Node> nodes) {
      this(nodes, Map.of());
    }
  }

  record Settled(List<SettledMove> moves) implements ControllerRequest {}

  /**
   * How far a node's replicas of deleted streams had got.
   *
   * @param unknownUpTo the node cannot tell that for deletions up to this version
   */
  record Ends(long unknownUpTo, Map<Long, Long> byNameHash) {
    public static final Ends UNKNOWN = new Ends(Long.MAX_VALUE, Map.of());

    void write(Encoder out) {
      out.number(unknownUpTo)
          .list(
              List.copyOf(byNameHash.entrySet()),
              end -> out.bits(end.getKey()).number(end.getValue()));
    }

    static Ends read(Decoder in) {
      var ends = new Ends(in.number(), new TreeMap<>());
      in.list(() -> Map.entry(in.bits(), in.number()))
          .forEach(end -> ends.byNameHash.put(end.getKey(), end.getValue()));
      return ends;
    }
  }

  /** See {@link Change.Checkpointed}. */
  record Checkpointed(int node, long version, int incarnation, Ends ends)
      implements ControllerRequest {}

  /** See {@link Change.Prepared}. {@code raiseVersion} says which raise is meant. */
  record Prepared(int node, int incarnation, long raiseVersion) implements ControllerRequest {}

  /**
   * The metadata of a node that has changes which a recovery of the controller has undone. A
   * fragment that comes out of turn is answered with "not found".
   *
   * @param fragment a snapshot, or an encoded {@link Fragment} of one
   * @param upload the same for the fragments of one snapshot, and 0 for a whole one
   */
  record Merge(ByteBuffer fragment, long upload) implements ControllerRequest {
    public static Merge read(Decoder in) {
      var merge = new Merge(in.bytes(), in.tagged(1, in::bits, 0L));
      Fragment _ = Fragment.decode(merge.fragment);
      return merge;
    }

    public Encoder write(Encoder out) {
      return out.bytes(fragment).tagged(1, upload, 0L, out::bits);
    }
  }

  /** Asks that slots whose replicas the node may have deleted get a new generation. */
  record RenewSlots(int node, List<ForgottenSlot> slots) implements ControllerRequest {}

  /** Asks for a {@link Change.CleanupGranted}. */
  record GrantCleanup(List<Long> partitionIds) implements ControllerRequest {}

  record EndCleanup(List<Change.CleanupEnded> grants) implements ControllerRequest {}

  /** Changes nothing. Its answer confirms that the metadata is current. */
  static ControllerRequest nothing() {
    return new Settled(List.of());
  }

  record ForgottenSlot(long partitionId, long generation) {}

  /** A partition whose voters are now the slots that it was given at {@code version}. */
  record SettledMove(long partitionId, long version) {}

  /** The ordinal is sent. */
  enum Kind {
    SUBMIT,
    REGISTER,
    SETTLED,
    CHECKPOINTED,
    PREPARED,
    MERGE,
    RENEW_SLOTS,
    GRANT_CLEANUP,
    END_CLEANUP
  }

  /** The ordinal is sent. */
  enum CommandKind {
    CREATE_TOPICS,
    DELETE_TOPICS,
    ADD_PARTITIONS,
    ALTER_SETTINGS,
    DRAIN_NODE,
    RESUME_NODE,
    REMOVE_NODE,
    PUT_VALUE,
    DELETE_VALUE,
    RECOVER,
    SET_FEATURE_LEVEL,
    REPORT,
    REASSIGN,
    UNPIN,
    ALTER_QUOTAS,
    DECLARE_DEAD,
    RESTORE_BACKUP,
    RESTORE_TOPIC,
    RESTORE_HIDDEN,
    ERASE_HIDDEN,
    ALTER_QUEUE_SETTINGS,
    ALTER_STREAM_DEFAULTS
  }

  default ByteBuffer encode() {
    var out = new Encoder();
    switch (this) {
      case Submit(
              long id,
              long sinceVersion,
              boolean repeated,
              Command command,
              Actor actor,
              var basis) -> {
        write(out.constant(Kind.SUBMIT).bits(id).number(sinceVersion).flag(repeated), command);
        actor.write(out);
        out.ignorable(1, basis, null, given -> out.bits(given.requester).number(given.version));
      }
      case Register(var nodes, var starts) ->
          out.constant(Kind.REGISTER)
              .list(nodes, node -> ChangeFormat.write(out, node))
              .ignorable(
                  1,
                  starts,
                  Map.<Integer, RecordedStart>of(),
                  all ->
                      out.list(
                          all.entrySet(),
                          each -> each.getValue().write(out.number(each.getKey()))));
      case Settled(var moves) ->
          out.constant(Kind.SETTLED)
              .list(moves, move -> out.number(move.partitionId).number(move.version).end());
      case Prepared(int node, int incarnation, long raiseVersion) ->
          out.constant(Kind.PREPARED).number(node).number(incarnation).number(raiseVersion);
      case RenewSlots(int node, var slots) ->
          out.constant(Kind.RENEW_SLOTS)
              .number(node)
              .list(slots, slot -> out.number(slot.partitionId).number(slot.generation).end());
      case GrantCleanup(var partitionIds) ->
          out.constant(Kind.GRANT_CLEANUP).list(partitionIds, out::number);
      case EndCleanup(var grants) ->
          out.constant(Kind.END_CLEANUP)
              .list(
                  grants,
                  one -> out.number(one.version()).list(one.partitionIds(), out::number).end());
      case Merge merge -> merge.write(out.constant(Kind.MERGE));
      case Checkpointed(int node, long version, int incarnation, Ends ends) ->
          out.constant(Kind.CHECKPOINTED)
              .number(node)
              .number(version)
              .ignorable(1, incarnation, null, out::number)
              .ignorable(2, ends, Ends.UNKNOWN, known -> known.write(out));
    }
    return out.end().written();
  }

  static ControllerRequest decode(ByteBuffer bytes) {
    var in = new Decoder(bytes);
    ControllerRequest request =
        switch (in.constant(Kind.values())) {
          case SUBMIT ->
              new Submit(
                  in.bits(),
                  in.number(),
                  in.flag(),
                  readCommand(in),
                  Actor.read(in),
                  in.tagged(1, () -> new Basis(in.bits(), in.number())));
          case REGISTER ->
              new Register(
                  in.list(() -> ChangeFormat.readNode(in)),
                  in.tagged(1, () -> readStarts(in), Map.of()));
          case SETTLED ->
              new Settled(in.list(() -> in.end(new SettledMove(in.number(), in.number()))));
          case PREPARED -> new Prepared(in.integer(), in.integer(), in.number());
          case RENEW_SLOTS ->
              new RenewSlots(
                  in.integer(), in.list(() -> in.end(new ForgottenSlot(in.number(), in.number()))));
          case GRANT_CLEANUP -> new GrantCleanup(in.list(in::number));
          case END_CLEANUP ->
              new EndCleanup(
                  in.list(() -> in.end(new Change.CleanupEnded(in.number(), in.list(in::number)))));
          case MERGE -> Merge.read(in);
          case CHECKPOINTED ->
              new Checkpointed(
                  in.integer(),
                  in.number(),
                  in.required(1, in::integer),
                  in.tagged(2, () -> Ends.read(in), Ends.UNKNOWN));
        };
    return in.end(request);
  }

  private static void write(Encoder out, Command command) {
    switch (command) {
      case Command.CreateTopics(var topics, boolean validateOnly) ->
          out.constant(CommandKind.CREATE_TOPICS)
              .list(topics, topic -> write(out, topic))
              .flag(validateOnly);
      case Command.DeleteTopics(var topics, boolean erases) ->
          out.constant(CommandKind.DELETE_TOPICS)
              .list(topics, out::uuid)
              .ignorable(1, erases, false, out::flag);
      case Command.RestoreHidden(var topic, long hiddenAt, var name) ->
          out.constant(CommandKind.RESTORE_HIDDEN).uuid(topic).number(hiddenAt).text(name);
      case Command.EraseHidden(var topic, long hiddenAt) ->
          out.constant(CommandKind.ERASE_HIDDEN).uuid(topic).number(hiddenAt);
      case Command.AddPartitions add -> {
        out.constant(CommandKind.ADD_PARTITIONS).uuid(add.topic()).number(add.total());
        writeNodeLists(out, add.placedOn()).flag(add.validateOnly());
        out.ignorable(1, add.usedCounts(), List.<Integer>of(), all -> out.list(all, out::number));
      }
      case Command.AlterSettings alter ->
          out.constant(CommandKind.ALTER_SETTINGS)
              .uuid(alter.topic())
              .list(alter.edits(), edit -> ChangeFormat.write(out, edit));
      case Command.Reassign(var partitions) ->
          out.constant(CommandKind.REASSIGN)
              .list(
                  partitions,
                  to -> out.number(to.partitionId()).list(to.nodes(), out::number).end());
      case Command.Unpin(var topic) -> out.constant(CommandKind.UNPIN).uuid(topic);
      case Command.DrainNode(int node) -> out.constant(CommandKind.DRAIN_NODE).number(node);
      case Command.ResumeNode(int node) -> out.constant(CommandKind.RESUME_NODE).number(node);
      case Command.RemoveNode(int node) -> out.constant(CommandKind.REMOVE_NODE).number(node);
      case Command.RestoreBackup(var values, var topics) ->
          out.constant(CommandKind.RESTORE_BACKUP)
              .list(values.entrySet(), value -> out.text(value.getKey()).bytes(value.getValue()))
              .list(topics, topic -> topic.write(out));
      case Command.RestoreTopic(var name, var topic) ->
          topic.write(out.constant(CommandKind.RESTORE_TOPIC).text(name));
      case Command.DeclareDead(int node) -> out.constant(CommandKind.DECLARE_DEAD).number(node);
      case Command.PutValue(var key, var value, boolean onlyIfAbsent) ->
          out.constant(CommandKind.PUT_VALUE).text(key).bytes(value).flag(onlyIfAbsent);
      case Command.Recover(var orders) ->
          out.constant(CommandKind.RECOVER).list(orders, order -> order.write(out));
      case Command.SetFeatureLevel(int level) ->
          out.constant(CommandKind.SET_FEATURE_LEVEL).number(level);
      case Command.Report(var records) ->
          out.constant(CommandKind.REPORT).list(records, record -> record.write(out));
      case Command.AlterQuotas(var user, var limits, var removed) ->
          out.constant(CommandKind.ALTER_QUOTAS)
              .text(user)
              .list(limits.entrySet(), limit -> out.constant(limit.getKey()).real(limit.getValue()))
              .list(removed, out::constant);
      case Command.AlterQueueSettings(var group, var settings, var removed) ->
          QueueSettings.write(settings, out.constant(CommandKind.ALTER_QUEUE_SETTINGS).text(group))
              .list(removed, out::text);
      case Command.AlterStreamDefaults(var edits) ->
          out.constant(CommandKind.ALTER_STREAM_DEFAULTS)
              .list(edits, edit -> ChangeFormat.write(out, edit));
      case Command.DeleteValue(var key) -> out.constant(CommandKind.DELETE_VALUE).text(key);
    }
    out.end();
  }

  private static void write(Encoder out, NewTopic topic) {
    out.text(topic.name()).number(topic.partitions()).number(topic.replicas());
    ChangeFormat.write(out, topic.settings());
    writeNodeLists(out, topic.placedOn()).ignorable(1, topic.onFirstUse(), false, out::flag).end();
  }

  private static Encoder writeNodeLists(Encoder out, List<List<Integer>> lists) {
    return out.list(lists, nodes -> out.list(nodes, out::number));
  }

  private static List<List<Integer>> readNodeLists(Decoder in) {
    return in.list(() -> in.list(in::integer));
  }

  private static Map<Integer, RecordedStart> readStarts(Decoder in) {
    var starts = new TreeMap<Integer, RecordedStart>();
    in.list(() -> Map.entry(in.integer(), RecordedStart.read(in)))
        .forEach(each -> starts.put(each.getKey(), each.getValue()));
    return starts;
  }

  private static Command readCommand(Decoder in) {
    Command command =
        switch (in.constant(CommandKind.values())) {
          case CREATE_TOPICS ->
              new Command.CreateTopics(in.list(() -> readNewTopic(in)), in.flag());
          case DELETE_TOPICS ->
              new Command.DeleteTopics(in.list(in::uuid), in.tagged(1, in::flag, false));
          case RESTORE_HIDDEN -> new Command.RestoreHidden(in.uuid(), in.number(), in.text());
          case ERASE_HIDDEN -> new Command.EraseHidden(in.uuid(), in.number());
          case ADD_PARTITIONS ->
              new Command.AddPartitions(
                  in.uuid(),
                  in.integer(),
                  readNodeLists(in),
                  in.flag(),
                  in.tagged(1, () -> in.list(in::integer), List.of()));
          case ALTER_SETTINGS ->
              new Command.AlterSettings(in.uuid(), in.list(() -> ChangeFormat.readEdit(in)));
          case REASSIGN ->
              new Command.Reassign(
                  in.list(
                      () -> in.end(new Command.Reassignment(in.number(), in.list(in::integer)))));
          case UNPIN -> new Command.Unpin(in.uuid());
          case DRAIN_NODE -> new Command.DrainNode(in.integer());
          case RESUME_NODE -> new Command.ResumeNode(in.integer());
          case REMOVE_NODE -> new Command.RemoveNode(in.integer());
          case RESTORE_BACKUP ->
              new Command.RestoreBackup(readValues(in), in.list(() -> RestoredTopic.read(in)));
          case RESTORE_TOPIC -> new Command.RestoreTopic(in.text(), RestoredTopic.read(in));
          case DECLARE_DEAD -> new Command.DeclareDead(in.integer());
          case PUT_VALUE -> new Command.PutValue(in.text(), in.bytes(), in.flag());
          case RECOVER -> new Command.Recover(in.list(() -> RecoveryOrder.read(in)));
          case SET_FEATURE_LEVEL -> new Command.SetFeatureLevel(in.integer());
          case REPORT -> new Command.Report(in.list(() -> AuditRecord.read(in)));
          case ALTER_QUOTAS ->
              new Command.AlterQuotas(
                  in.text(), readLimits(in), in.list(() -> in.constant(Quota.values())));
          case ALTER_QUEUE_SETTINGS ->
              new Command.AlterQueueSettings(in.text(), QueueSettings.read(in), in.list(in::text));
          case ALTER_STREAM_DEFAULTS ->
              new Command.AlterStreamDefaults(in.list(() -> ChangeFormat.readEdit(in)));
          case DELETE_VALUE -> new Command.DeleteValue(in.text());
        };
    return in.end(command);
  }

  private static Map<String, ByteBuffer> readValues(Decoder in) {
    var values = new TreeMap<String, ByteBuffer>();
    in.list(() -> Map.entry(in.text(), in.bytes()))
        .forEach(value -> values.put(value.getKey(), value.getValue()));
    return values;
  }

  private static Map<Quota, Double> readLimits(Decoder in) {
    var limits = new EnumMap<Quota, Double>(Quota.class);
    in.list(() -> Map.entry(in.constant(Quota.values()), in.real()))
        .forEach(limit -> limits.put(limit.getKey(), limit.getValue()));
    return limits;
  }

  private static NewTopic readNewTopic(Decoder in) {
    return in.end(
        new NewTopic(
            in.text(),
            in.integer(),
            in.integer(),
            ChangeFormat.readSettings(in),
            readNodeLists(in),
            in.tagged(1, in::flag, false)));
  }
}
