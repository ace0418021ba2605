package dev.keelson.cluster.metadata;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclPermissionType;
import org.jspecify.annotations.Nullable;

/**
 * A family of the metadata's values: its keys, its values' encoding, and what a merge does with
 * them. Every family is a constant here. A key is the family's prefix and then a name. A prefix
 * that does not end in a slash is the one key of its family, whose name is {@link #ONLY}.
 */
public final class ValueFamily<V> {
  /** What a merge does with a change that a returning node has, and a recovery has undone. */
  public enum MergeRule {
    /** The value speaks of one history alone, so the change is ignored. */
    OF_ONE_HISTORY,
    /** Keelson's own note, which only makes it more careful. Taken, unless ours has changed too. */
    NOTE,
    /** An audit record. A new one is added to the audit log. */
    RECORD,
    /** The value allows something. Its removal is taken, and a new one is listed. */
    RIGHT,
    /** The value forbids something. A new one is taken, and its removal is listed. */
    DENIAL,
    /** The change is listed for the operator. */
    LISTED
  }

  /** Whatever a family can be read from: the metadata, or a delta over it. */
  public interface Values {
    /** A read-only view of the value, or null. */
    @Nullable ByteBuffer value(String key);
  }

  private record Codec<V>(Function<V, ByteBuffer> encode, Function<ByteBuffer, V> decode) {
    /** The key says it all. */
    static final Codec<Boolean> MARK = new Codec<>(_ -> ByteBuffer.allocate(0), _ -> true);

    /** For values whose format belongs to a higher package. */
    static final Codec<ByteBuffer> BYTES = new Codec<>(bytes -> bytes, bytes -> bytes);

    static final Codec<Byte> BYTE =
        new Codec<>(bits -> ByteBuffer.wrap(new byte[] {bits}), ByteBuffer::get);
    static final Codec<Long> LONG =
        new Codec<>(n -> ByteBuffer.allocate(Long.BYTES).putLong(0, n), ByteBuffer::getLong);
    static final Codec<UUID> ID = of((id, out) -> out.uuid(id).end(), in -> in.end(in.uuid()));
    static final Codec<List<Long>> IDS =
        of((ids, out) -> out.list(ids, out::bits).end(), in -> in.end(in.list(in::bits)));
    static final Codec<Double> REAL = of((n, out) -> out.real(n).end(), in -> in.end(in.real()));

    static <V> Codec<V> of(BiConsumer<V, Encoder> write, Function<Decoder, V> read) {
      return new Codec<>(
          value -> {
            var out = new Encoder();
            write.accept(value, out);
            return ByteBuffer.wrap(out.toArray());
          },
          bytes -> read.apply(new Decoder(bytes)));
    }
  }

  public static final String ONLY = "";

  private static final List<ValueFamily<?>> ALL = new ArrayList<>();

  /** {@code USER/MECHANISM}: a SCRAM credential. */
  public static final ValueFamily<ByteBuffer> PASSWORDS = of("u/", Codec.BYTES, MergeRule.RIGHT);

  /** {@code USER/TYPE/PATTERN/OPERATION/PERMISSION/RESOURCE}. The numbers are Kafka's codes. */
  public static final ValueFamily<Boolean> ACCESS_RULES =
      add(new ValueFamily<>("a/", Codec.MARK, ValueFamily::mergeRuleOfAccessRule));

  /** A fleet's name, a colon, a star and a slash: who issues its devices' credentials. */
  public static final ValueFamily<ByteBuffer> FLEETS = of("f/", Codec.BYTES, MergeRule.RIGHT);

  /** {@code FLEET:DEVICE/}, and then {@code all}, {@code id/ID} or {@code before/MILLIS}. */
  public static final ValueFamily<Boolean> REVOCATIONS = of("r/", Codec.MARK, MergeRule.DENIAL);

  /** {@code USER/ORDINAL}: the limit of a {@link Quota}. */
  public static final ValueFamily<Double> QUOTAS = of("q/", Codec.REAL, MergeRule.LISTED);

  /** {@code GROUP}: see {@link QueueSettings}. */
  static final ValueFamily<ByteBuffer> QUEUE_SETTINGS = of("queue/", Codec.BYTES, MergeRule.LISTED);

  /** See {@link StreamDefaults}. */
  static final ValueFamily<ByteBuffer> STREAM_DEFAULTS =
      of("stream-defaults", Codec.BYTES, MergeRule.LISTED);

  /** The id in 16 hexadecimal digits: an audit record that is not yet in the audit topic. */
  public static final ValueFamily<ByteBuffer> AUDIT = of("audit/", Codec.BYTES, MergeRule.RECORD);

  /** {@code NODE}: the operator has said that it is dead, so deletions need not wait for it. */
  public static final ValueFamily<Boolean> DEAD_NODES = of("dead/", Codec.MARK, MergeRule.RIGHT);

  /** {@code NODE}: its last start that was not clean, as a {@code RecordedStart}. */
  public static final ValueFamily<ByteBuffer> STARTS = of("started/", Codec.BYTES, MergeRule.NOTE);

  /** {@code NODE}: the version at which the controller recorded that it is out. */
  public static final ValueFamily<Long> OUT = of("out/", Codec.LONG, MergeRule.OF_ONE_HISTORY);

  /** The ids of the last runs in which a node led the controller as its only replica. */
  public static final ValueFamily<List<Long>> LONE_RUNS =
      of("lone-runs", Codec.IDS, MergeRule.OF_ONE_HISTORY);

  /** Hashes of deleted streams' names: see {@link Metadata#mayHaveUsed}. */
  public static final ValueFamily<ByteBuffer> USED_NAMES = of("used/", Codec.BYTES, MergeRule.NOTE);

  /** The same hashes: where those streams' offsets ended, as {@code NameEnds} stores it. */
  public static final ValueFamily<ByteBuffer> NAME_ENDS = of("ended/", Codec.BYTES, MergeRule.NOTE);

  /** A name whose creation was last refused, or a prefix of such names and a star. */
  public static final ValueFamily<Boolean> REFUSED_TOPICS =
      of("refused-topic/", Codec.MARK, MergeRule.NOTE);

  /** The same, for deleted topics that kept more than a topic with the defaults does. */
  public static final ValueFamily<Boolean> DELETED_TOPICS =
      of("deleted-topic/", Codec.MARK, MergeRule.NOTE);

  /** The lowest partition id that the last controller has claimed. */
  public static final ValueFamily<Long> CLAIMED_IDS =
      of("ids/partitions", Codec.LONG, MergeRule.OF_ONE_HISTORY);

  /** How many partition ids were skipped before any name was marked as used. */
  static final ValueFamily<Long> SKIPPED_IDS =
      of("ids/skipped", Codec.LONG, MergeRule.OF_ONE_HISTORY);

  /** {@code ID}: a history that this one succeeds, with its {@code History.Fork} or empty. */
  public static final ValueFamily<ByteBuffer> HISTORIES =
      of("history/", Codec.BYTES, MergeRule.OF_ONE_HISTORY);

  /** While cleanup is paused: the first partition id that was given out after the recovery. */
  public static final ValueFamily<Long> PAUSE =
      of("paused-cleanup", Codec.LONG, MergeRule.OF_ONE_HISTORY);

  /** A stream's first partition id: a bit for each of its settings that is still paused. */
  public static final ValueFamily<Byte> PAUSED_SETTINGS =
      of("paused-cleanup/", Codec.BYTE, MergeRule.OF_ONE_HISTORY);

  /** The history in which {@link #PAUSE} and {@link #PAUSED_SETTINGS} hold. */
  public static final ValueFamily<Long> PAUSE_HISTORY =
      of("paused-cleanup-history", Codec.LONG, MergeRule.OF_ONE_HISTORY);

  /** {@code ID}: a {@code MergeReport} that the operator has yet to dismiss. */
  public static final ValueFamily<ByteBuffer> MERGE_REPORTS =
      of("merge/", Codec.BYTES, MergeRule.NOTE);

  /** {@code PARTITION ID}: a revision, and which of the partition's messages have been returned. */
  public static final ValueFamily<ByteBuffer> LEDGERS =
      of("returned/", Codec.BYTES, MergeRule.OF_ONE_HISTORY);

  /** {@code NODE}: it has set files aside, though the cluster had had no recovery. */
  public static final ValueFamily<Boolean> HAS_SET_ASIDE =
      of("set-aside/", Codec.MARK, MergeRule.OF_ONE_HISTORY);

  /** {@code STREAM}: the id of a returned stream that 0.5.0 or older began to append to it. */
  public static final ValueFamily<UUID> APPEND_ORDERS =
      of("append-returned/", Codec.ID, MergeRule.OF_ONE_HISTORY);

  /** {@code STREAM}: the id of the last returned stream that 0.5.0 or older appended to it. */
  public static final ValueFamily<UUID> APPENDED =
      of("appended/", Codec.ID, MergeRule.OF_ONE_HISTORY);

  /** The marker by which nodes know the cluster's bucket: see {@code BucketWatch}. */
  public static final ValueFamily<ByteBuffer> ARCHIVE = of("archive", Codec.BYTES, MergeRule.NOTE);

  /** The version at which a hidden stream last got a name under which groups lack its offsets. */
  public static final ValueFamily<Long> LAST_RENAMING =
      of("last-renaming", Codec.LONG, MergeRule.NOTE);

  /** The digest of the last new {@code --mqtt-rules} with which a node has started. */
  public static final ValueFamily<Long> TOPIC_RULES =
      of("topic-rules", Codec.LONG, MergeRule.OF_ONE_HISTORY);

  /** {@code NODE/VERSION}: the digest of the {@code --mqtt-rules} that it has had since then. */
  public static final ValueFamily<Long> NODE_RULES = of("node-rules/", Codec.LONG, MergeRule.NOTE);

  /** {@code DIGEST/PIECE}: some of the rules of that list. */
  public static final ValueFamily<List<String>> RULE_LISTS =
      of(
          "rule-lists/",
          Codec.of(
              (rules, out) -> out.list(rules, out::text).end(), in -> in.end(in.list(in::text))),
          MergeRule.NOTE);

  /** Tells which password of the nodes' files the administrator's stored one has replaced. */
  public static final ValueFamily<Long> FIRST_PASSWORD =
      of("first-password", Codec.LONG, MergeRule.NOTE);

  /** A {@link LastOpening}. */
  static final ValueFamily<ByteBuffer> LAST_OPENING =
      of("last-opening", Codec.BYTES, MergeRule.OF_ONE_HISTORY);

  /** Only release 0.5.0 wrote this, to make a new version. */
  static final ValueFamily<Long> KEPT_COMMITS =
      of("kept-commits", Codec.LONG, MergeRule.OF_ONE_HISTORY);

  /** {@code PARTITION ID}: it cannot be restored, and its folder in the bucket is to be emptied. */
  public static final ValueFamily<Boolean> ERASED =
      of("erased/", Codec.MARK, MergeRule.OF_ONE_HISTORY);

  /** {@code NODE}: it has been unable to use the archive since its start, so others should lead. */
  public static final ValueFamily<Boolean> WITHOUT_ARCHIVE =
      of("without-archive/", Codec.MARK, MergeRule.OF_ONE_HISTORY);

  /** From the founding of a cluster for a restore, until it has all of the backup's metadata. */
  public static final ValueFamily<Boolean> RESTORING =
      of("restoring", Codec.MARK, MergeRule.OF_ONE_HISTORY);

  /** The version at which a restored cluster was founded. */
  public static final ValueFamily<Long> FIRST_VERSION =
      of("first-version", Codec.LONG, MergeRule.OF_ONE_HISTORY);

  /** Only release 0.5.0 wrote these, for a restored stream that was deleted while it was copied. */
  static final ValueFamily<Boolean> DELETED_UNCOPIED =
      of("deleted-uncopied/", Codec.MARK, MergeRule.OF_ONE_HISTORY);

  /** The backup from which the cluster was restored, as a {@code RestoredFrom}. */
  public static final ValueFamily<ByteBuffer> RESTORED_FROM =
      of("restored-from", Codec.BYTES, MergeRule.OF_ONE_HISTORY);

  private static final int PERMISSION_FIELD = 4;

  private final String prefix;
  private final Codec<V> codec;
  private final Function<String, MergeRule> mergeRuleByName;

  private ValueFamily(String prefix, Codec<V> codec, Function<String, MergeRule> mergeRuleByName) {
    this.prefix = prefix;
    this.codec = codec;
    this.mergeRuleByName = mergeRuleByName;
  }

  private static <V> ValueFamily<V> of(String prefix, Codec<V> codec, MergeRule mergeRule) {
    return add(new ValueFamily<>(prefix, codec, _ -> mergeRule));
  }

  private static <V> ValueFamily<V> add(ValueFamily<V> family) {
    ALL.add(family);
    return family;
  }

  /** This family with the type of its values, for the higher package that owns that type. */
  public <T> ValueFamily<T> as(BiConsumer<T, Encoder> write, Function<Decoder, T> read) {
    return new ValueFamily<>(prefix, Codec.of(write, read), mergeRuleByName);
  }

  /** A key of no family is never taken from a returning node. */
  public static MergeRule mergeRuleOf(String key) {
    for (ValueFamily<?> family : ALL) {
      if (family.owns(key)) {
        return family.mergeRuleByName.apply(family.nameIn(key));
      }
    }
    return MergeRule.LISTED;
  }

  /** Whether the value bears on who may sign in, or on what they may do. */
  static boolean isOfAccounts(String key) {
    return Stream.of(PASSWORDS, ACCESS_RULES, FLEETS, REVOCATIONS).anyMatch(each -> each.owns(key));
  }

  /** Whether a cluster that is restored from a backup gets the value. It has other nodes. */
  public static boolean isRestored(String key) {
    return mergeRuleOf(key) == MergeRule.OF_ONE_HISTORY
        ? PAUSE.owns(key) || PAUSED_SETTINGS.owns(key)
        : Stream.of(DEAD_NODES, STARTS, MERGE_REPORTS, ARCHIVE).noneMatch(each -> each.owns(key));
  }

  private static MergeRule mergeRuleOfAccessRule(String name) {
    String[] fields = name.split("/", -1);
    boolean denies =
        fields.length > PERMISSION_FIELD
            && fields[PERMISSION_FIELD].equals(Byte.toString(AclPermissionType.DENY.code()));
    return denies ? MergeRule.DENIAL : MergeRule.RIGHT;
  }

  public String prefix() {
    return prefix;
  }

  public String key(Object name) {
    return prefix + name;
  }

  public boolean owns(String key) {
    return prefix.endsWith("/") ? key.startsWith(prefix) : key.equals(prefix);
  }

  /** Only for a key that this family {@link #owns}. */
  public String nameIn(String key) {
    return key.substring(prefix.length());
  }

  /** In the order of their keys. */
  public List<String> names(Metadata metadata) {
    return metadata.values(prefix).keySet().stream().filter(this::owns).map(this::nameIn).toList();
  }

  public boolean has(Values values, Object name) {
    return values.value(key(name)) != null;
  }

  public @Nullable V get(Values values, Object name) {
    ByteBuffer bytes = values.value(key(name));
    return bytes == null ? null : decode(bytes);
  }

  public Change put(Object name, V value) {
    return new Change.ValuePut(key(name), encode(value));
  }

  public Change delete(Object name) {
    return new Change.ValueDeleted(key(name));
  }

  public ByteBuffer encode(V value) {
    return codec.encode.apply(value);
  }

  public V decode(ByteBuffer bytes) {
    return codec.decode.apply(bytes.duplicate());
  }
}
