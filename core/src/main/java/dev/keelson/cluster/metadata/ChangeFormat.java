package dev.keelson.cluster.metadata;

import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.Assignment.Resumption;
import dev.keelson.partition.Assignment.Spare;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.peer.Address;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.schema.Release;
import dev.keelson.schema.TooNewException;
import java.util.List;

/**
 * How changes are stored and sent. Each change is a record, as are a node and a topic's settings.
 */
public final class ChangeFormat {
  /** The ordinal is stored and sent. */
  private enum Kind {
    NODE_PUT,
    TOPIC_PUT,
    TOPIC_DELETED,
    PLACED,
    VALUE_PUT,
    VALUE_DELETED,
    COPYSETS,
    RECEIPT,
    PENDING_DELETION,
    CHECKPOINTED,
    FEATURE_LEVEL,
    PREPARED,
    CLEANUP_GRANTED,
    CLEANUP_ENDED
  }

  private static final Kind[] KINDS = Kind.values();
  private static final Verdict[] VERDICTS = Verdict.values();

  private ChangeFormat() {}

  public static void write(Encoder out, Change change) {
    switch (change) {
      case Change.NodePut(Node node) -> write(out.constant(Kind.NODE_PUT), node);
      case Change.TopicPut(Topic topic) -> {
        out.constant(Kind.TOPIC_PUT).text(topic.name()).uuid(topic.id());
        write(out.list(topic.partitionIds(), out::number), topic.settings());
        out.tagged(
            1, topic.earlierCounts(), List.<Integer>of(), counts -> out.list(counts, out::number));
        out.tagged(2, topic.linksProducerKeys(), false, out::flag);
        out.tagged(
            3,
            topic.deletion(),
            null,
            at -> out.number(at.version()).number(at.wallMillis()).number(at.nextEpoch()));
        out.tagged(
            4,
            topic.resumption(),
            Resumption.NONE,
            at -> out.number(at.epoch()).number(at.offset()));
      }
      case Change.TopicDeleted(var id) -> out.constant(Kind.TOPIC_DELETED).uuid(id);
      case Change.Placed(Placement placement) -> write(out, placement);
      case Change.ValuePut(var key, var value) ->
          out.constant(Kind.VALUE_PUT).text(key).bytes(value);
      case Change.ValueDeleted(var key) -> out.constant(Kind.VALUE_DELETED).text(key);
      case Change.Copysets(int replicas, long fingerprint, var sets) -> {
        out.constant(Kind.COPYSETS).number(replicas).bits(fingerprint);
        out.list(sets, set -> out.list(set, node -> out.number(node)));
      }
      case Change.Receipt(long request, long version, var verdicts, var footprint) -> {
        out.constant(Kind.RECEIPT).bits(request).number(version).list(verdicts, out::constant);
        out.ignorable(
            1,
            footprint,
            null,
            known -> out.bits(known.requester()).list(known.targets(), out::number));
      }
      case Change.PendingDeletion(long nameHash, long version, var nodes, int quorum) -> {
        out.constant(Kind.PENDING_DELETION).bits(nameHash).number(version);
        out.list(nodes, node -> out.number(node)).number(quorum);
      }
      case Change.FeatureLevel(int current, int target, long version) ->
          out.constant(Kind.FEATURE_LEVEL).number(current).number(target).number(version);
      case Change.Prepared(int node, int incarnation) ->
          out.constant(Kind.PREPARED).number(node).number(incarnation);
      case Change.Checkpointed(int node, long version) ->
          out.constant(Kind.CHECKPOINTED).number(node).number(version);
      case Change.CleanupGranted(long version, var partitionIds) ->
          out.constant(Kind.CLEANUP_GRANTED).number(version).list(partitionIds, out::number);
      case Change.CleanupEnded(long version, var partitionIds) ->
          out.constant(Kind.CLEANUP_ENDED).number(version).list(partitionIds, out::number);
    }
    out.end();
  }

  public static void write(Encoder out, Node node) {
    out.number(node.id()).text(node.rack()).number(node.incarnation());
    node.kafka().write(out);
    node.http().write(out);
    node.peer().write(out);
    out.number(node.maxReplicas());
    node.release().write(out).constant(node.state());
    out.end();
  }

  public static void write(Encoder out, TopicSettings settings) {
    out.list(
        settings.overridden(), setting -> out.text(setting.key()).text(settings.text(setting)));
    out.flag(settings.internal());
    out.tagged(1, settings.returnedFrom(), null, from -> out.uuid(from.id()).text(from.name()));
    out.end();
  }

  public static void write(Encoder out, SettingEdit edit) {
    out.text(edit.setting().key()).constant(edit.operation()).text(edit.text()).end();
  }

  private static void write(Encoder out, Placement placement) {
    out.constant(Kind.PLACED);
    out.number(placement.partitionId()).number(placement.version());
    writeSlots(out, placement.slots());
    writeSlots(out, placement.leaving());
    out.list(placement.initialVoters(), out::bits);
    out.tagged(1, placement.recovery(), RecoveryPoint.NONE, point -> write(out, point));
    out.tagged(2, placement.pinned(), false, out::flag);
    out.tagged(
        3, placement.movingFrom(), List.<Integer>of(), nodes -> out.list(nodes, out::number));
    out.ignorable(4, placement.origin(), List.<Integer>of(), nodes -> out.list(nodes, out::number));
    out.tagged(
        5,
        placement.spares(),
        List.<Spare>of(),
        spares -> out.list(spares, spare -> write(out, spare)));
    out.tagged(6, placement.movedAt(), placement.version(), out::number);
  }

  private static void write(Encoder out, Spare spare) {
    write(out, spare.slot());
    out.number(spare.forNode()).flag(spare.isWanted()).end();
  }

  public static void writeSlots(Encoder out, List<ReplicaSlot> slots) {
    out.list(slots, slot -> write(out, slot));
  }

  private static void write(Encoder out, ReplicaSlot slot) {
    out.number(slot.node()).number(slot.generation());
  }

  public static void write(Encoder out, RecoveryPoint point) {
    out.number(point.version()).number(point.previousVersion());
    out.number(point.commitIndex()).number(point.lastIndex()).number(point.lastTerm());
    out.number(point.term()).number(point.epoch()).number(point.minVoters());
    out.tagged(1, point.resumeOffset(), 0L, out::number);
    out.ignorable(2, point.generations(), List.<Long>of(), all -> out.list(all, out::number));
    out.ignorable(3, point.savedOffset(), 0L, out::number);
    out.ignorable(4, point.cuts(), List.<RecoveryPoint.Cut>of(), cuts -> writeCuts(out, cuts));
    out.ignorable(5, point.inheritedFirstOffset(), 0L, out::number).end();
  }

  private static void writeCuts(Encoder out, List<RecoveryPoint.Cut> cuts) {
    out.list(
        cuts, cut -> out.number(cut.epoch()).number(cut.savedOffset()).number(cut.resumeOffset()));
  }

  public static Change readChange(Decoder in) {
    Change change =
        switch (in.constant(KINDS)) {
          case NODE_PUT -> new Change.NodePut(readNode(in));
          case TOPIC_PUT ->
              new Change.TopicPut(
                  new Topic(
                      in.text(),
                      in.uuid(),
                      in.list(in::number),
                      readSettings(in),
                      in.tagged(1, () -> in.list(in::integer), List.of()),
                      in.tagged(2, in::flag, false),
                      in.tagged(
                          3, () -> new Topic.Deletion(in.number(), in.number(), in.integer())),
                      in.tagged(
                          4, () -> new Resumption(in.integer(), in.number()), Resumption.NONE)));
          case TOPIC_DELETED -> new Change.TopicDeleted(in.uuid());
          case PLACED -> new Change.Placed(readPlacement(in));
          case VALUE_PUT -> new Change.ValuePut(in.text(), in.bytes());
          case VALUE_DELETED -> new Change.ValueDeleted(in.text());
          case COPYSETS ->
              new Change.Copysets(in.integer(), in.bits(), in.list(() -> in.list(in::integer)));
          case RECEIPT ->
              new Change.Receipt(
                  in.bits(),
                  in.number(),
                  readVerdicts(in),
                  in.tagged(1, () -> new Change.Footprint(in.bits(), in.list(in::integer))));
          case PENDING_DELETION ->
              new Change.PendingDeletion(
                  in.bits(), in.number(), in.list(in::integer), in.integer());
          case FEATURE_LEVEL -> new Change.FeatureLevel(in.integer(), in.integer(), in.number());
          case PREPARED -> new Change.Prepared(in.integer(), in.integer());
          case CHECKPOINTED -> new Change.Checkpointed(in.integer(), in.number());
          case CLEANUP_GRANTED -> new Change.CleanupGranted(in.number(), in.list(in::number));
          case CLEANUP_ENDED -> new Change.CleanupEnded(in.number(), in.list(in::number));
        };
    return in.end(change);
  }

  public static Node readNode(Decoder in) {
    return in.end(
        new Node(
            in.integer(),
            in.text(),
            in.integer(),
            Address.read(in),
            Address.read(in),
            Address.read(in),
            in.integer(),
            Release.read(in),
            in.constant(Node.State.values())));
  }

  public static TopicSettings readSettings(Decoder in) {
    return in.end(
        TopicSettings.of(
            in.list(() -> SettingEdit.set(readSetting(in), in.text())),
            in.flag(),
            in.tagged(1, () -> new TopicSettings.Origin(in.uuid(), in.text()))));
  }

  public static SettingEdit readEdit(Decoder in) {
    return in.end(
        new SettingEdit(readSetting(in), in.constant(SettingEdit.Operation.values()), in.text()));
  }

  private static TopicSetting readSetting(Decoder in) {
    String key = in.text();
    TopicSetting setting = TopicSetting.find(key);
    if (setting == null) {
      throw new TooNewException("topic setting %.100s".formatted(key));
    }
    return setting;
  }

  public static List<Verdict> readVerdicts(Decoder in) {
    return in.list(() -> in.constant(VERDICTS));
  }

  public static RecoveryPoint readRecoveryPoint(Decoder in) {
    return in.end(
        new RecoveryPoint(
            in.number(),
            in.number(),
            in.number(),
            in.number(),
            in.number(),
            in.number(),
            in.integer(),
            in.integer(),
            in.tagged(1, in::number, 0L),
            in.tagged(2, () -> in.list(in::number), List.of()),
            in.tagged(3, in::number, 0L),
            in.tagged(4, () -> readCuts(in), List.of()),
            in.tagged(5, in::number, 0L)));
  }

  private static List<RecoveryPoint.Cut> readCuts(Decoder in) {
    return in.list(() -> new RecoveryPoint.Cut(in.integer(), in.number(), in.number()));
  }

  private static Placement readPlacement(Decoder in) {
    long partitionId = in.number();
    long version = in.number();
    var placement =
        new Placement(
            partitionId,
            version,
            readSlots(in),
            readSlots(in),
            in.shared(in.list(in::bits)),
            in.tagged(1, () -> readRecoveryPoint(in), RecoveryPoint.NONE),
            in.tagged(2, in::flag, false),
            in.tagged(3, () -> in.list(in::integer), List.of()),
            in.tagged(4, () -> in.shared(in.list(in::integer)), List.of()),
            in.tagged(5, () -> in.shared(in.list(() -> readSpare(in))), List.of()),
            in.tagged(6, in::number, version));
    Decoder.require(!placement.slots().isEmpty(), "a partition has no replica slots");
    return placement;
  }

  public static List<ReplicaSlot> readSlots(Decoder in) {
    return in.shared(in.list(() -> readSlot(in)));
  }

  private static ReplicaSlot readSlot(Decoder in) {
    return new ReplicaSlot(in.integer(), in.number());
  }

  private static Spare readSpare(Decoder in) {
    return in.end(new Spare(readSlot(in), in.integer(), in.flag()));
  }
}
