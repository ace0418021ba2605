package dev.keelson.kafka.dialect;

import static dev.keelson.kafka.dialect.Quirk.ASKS_UNTIL_LEADER_ANSWERS;
import static dev.keelson.kafka.dialect.Quirk.CHANGES_METADATA_ONCE;
import static dev.keelson.kafka.dialect.Quirk.CLOSES_AT_TIMEOUT;
import static dev.keelson.kafka.dialect.Quirk.COMMITS_AHEAD;
import static dev.keelson.kafka.dialect.Quirk.FETCHES_OFFSETS_ONCE;
import static dev.keelson.kafka.dialect.Quirk.FOLLOWS_HINT_AT_ONCE;
import static dev.keelson.kafka.dialect.Quirk.INSISTS_ON_OLDEST_BATCH;
import static dev.keelson.kafka.dialect.Quirk.KNOWS_UNKNOWN_OFFSET;
import static dev.keelson.kafka.dialect.Quirk.LEAVES_BOOTSTRAP_CONNECTION;
import static dev.keelson.kafka.dialect.Quirk.MAY_HAVE_GATEWAY;
import static dev.keelson.kafka.dialect.Quirk.MERGES_GROUP_LISTS;
import static dev.keelson.kafka.dialect.Quirk.MISREADS_EMPTY_BATCH;
import static dev.keelson.kafka.dialect.Quirk.NAMES_MEMBER_WITHOUT_JOINING;
import static dev.keelson.kafka.dialect.Quirk.RENUMBERS_AFTER_GAP;
import static dev.keelson.kafka.dialect.Quirk.RESETS_OFFSETS_ONCE;
import static dev.keelson.kafka.dialect.Quirk.RETRIES_END_OF_TRANSACTION;
import static dev.keelson.kafka.dialect.Quirk.RETRIES_GROUP_DELETIONS;
import static dev.keelson.kafka.dialect.Quirk.RETRIES_NETWORK_ERROR;
import static dev.keelson.kafka.dialect.Quirk.SHOWS_COORDINATOR_ERROR;
import static dev.keelson.kafka.dialect.Quirk.SKIPS_HANDSHAKE;
import static dev.keelson.kafka.dialect.Quirk.SPREADS_ADMIN_CALLS;
import static dev.keelson.kafka.dialect.Quirk.STAYS_WITH_DEAD_FOLLOWER;
import static dev.keelson.kafka.dialect.Quirk.TAKES_PARTIAL_FETCH;
import static dev.keelson.kafka.dialect.Quirk.TRIES_LEADER_BESIDE_ERROR;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * The one table of clients' brands. All other code asks for a {@link Quirk}, and not for a brand.
 */
public final class Dialect {
  /** A connection that has given no name, and could be kafkajs's. */
  public static final Dialect UNNAMED = new Dialect("", MAY_HAVE_GATEWAY);

  /** A client that gives no name, and whose handshake shows that it is not kafkajs. */
  private static final Dialect OTHER_UNNAMED = new Dialect("");

  private static final Dialect KAFKAJS =
      new Dialect(
          "",
          Quirk.NEEDS_ONE_LEADER,
          Quirk.REUSES_NUMBERS,
          Quirk.SENDS_NOTHING_BY_MISTAKE,
          TAKES_PARTIAL_FETCH);

  /** kafka-python names itself only on its first connection. */
  private static final Dialect OF_KAFKA_PYTHON = new Dialect("", CLOSES_AT_TIMEOUT);

  private static final int HANDSHAKE_OF_KAFKAJS = 2;

  private static final String LIBRDKAFKA = ".*rdkafka.*|confluent-kafka.*|karafka.*";

  /** Release 2 or later. A binding may put its own version first. */
  private static final Pattern NEWER_LIBRDKAFKA =
      Pattern.compile("(?>(?:.*rdkafka-)?)v?(?:[2-9]|[1-9][0-9]+)\\..*");

  private static final String JAVA = "apache-kafka-java";

  /** Release 3.8 or later. */
  private static final Pattern NEWER_JAVA = Pattern.compile("(?:3\\.[89]|[4-6])\\..*");

  /** The first that matches counts. */
  private static final List<Dialect> TABLE =
      List.of(
          new Dialect(
              JAVA,
              COMMITS_AHEAD,
              Quirk.FAILS_AT_REBOOTSTRAP,
              CLOSES_AT_TIMEOUT,
              KNOWS_UNKNOWN_OFFSET,
              FOLLOWS_HINT_AT_ONCE,
              LEAVES_BOOTSTRAP_CONNECTION,
              RETRIES_NETWORK_ERROR,
              RENUMBERS_AFTER_GAP,
              SHOWS_COORDINATOR_ERROR,
              RETRIES_GROUP_DELETIONS,
              RETRIES_END_OF_TRANSACTION,
              TRIES_LEADER_BESIDE_ERROR,
              MERGES_GROUP_LISTS),
          new Dialect(
              LIBRDKAFKA,
              INSISTS_ON_OLDEST_BATCH,
              RETRIES_END_OF_TRANSACTION,
              NAMES_MEMBER_WITHOUT_JOINING,
              RESETS_OFFSETS_ONCE,
              CHANGES_METADATA_ONCE,
              TAKES_PARTIAL_FETCH,
              MISREADS_EMPTY_BATCH,
              STAYS_WITH_DEAD_FOLLOWER,
              ASKS_UNTIL_LEADER_ANSWERS,
              FETCHES_OFFSETS_ONCE),
          new Dialect(
              "kafka-python.*",
              COMMITS_AHEAD,
              CLOSES_AT_TIMEOUT,
              SKIPS_HANDSHAKE,
              Quirk.REPEATS_FIRST_REQUEST,
              SPREADS_ADMIN_CALLS,
              INSISTS_ON_OLDEST_BATCH,
              RETRIES_END_OF_TRANSACTION,
              NAMES_MEMBER_WITHOUT_JOINING,
              CHANGES_METADATA_ONCE),
          // Only ever a client ID.
          new Dialect("kafkajs.*", Quirk.REPEATS_FIRST_REQUEST),
          // librdkafka goes by many more names. Allowing for these of its quirks harms no other
          // client.
          new Dialect(
              ".+",
              INSISTS_ON_OLDEST_BATCH,
              RETRIES_END_OF_TRANSACTION,
              MISREADS_EMPTY_BATCH,
              NAMES_MEMBER_WITHOUT_JOINING));

  private final Pattern softwareNames;
  private final Set<Quirk> quirks = EnumSet.noneOf(Quirk.class);

  private Dialect(String softwareNames, Quirk... quirks) {
    this.softwareNames = Pattern.compile(softwareNames, Pattern.DOTALL);
    this.quirks.addAll(List.of(quirks));
  }

  /** By the name that a client gives its software in ApiVersions. */
  public static Dialect of(String softwareName) {
    return named(softwareName);
  }

  /**
   * By all that an ApiVersions request shows. A program may replace librdkafka's name, and leave a
   * version such as 1.7.0-rdkafka-2.0.2.
   */
  public static Dialect of(int version, String softwareName, String softwareVersion) {
    Dialect named = named(softwareVersion.contains("rdkafka-") ? "librdkafka" : softwareName);
    return named.equals(UNNAMED) && version != HANDSHAKE_OF_KAFKAJS
        ? OTHER_UNNAMED
        : named.at(softwareVersion);
  }

  /**
   * The dialect of one request. kafkajs gives no name, has any client ID, and sends ApiVersions on
   * only one of its connections. So it is known by the versions of its requests.
   */
  public Dialect shownBy(ApiKeys api, int version) {
    if (!equals(UNNAMED)) {
      return this;
    } else if (api == ApiKeys.PRODUCE && version == 8) {
      return OF_KAFKA_PYTHON;
    }
    int versionOfKafkajs =
        switch (api) {
          case PRODUCE -> 7;
          case FETCH -> 11;
          case METADATA -> 6;
          case FIND_COORDINATOR -> 2;
          default -> -1;
        };
    return version == versionOfKafkajs ? KAFKAJS : this;
  }

  /**
   * Whether these versions of a nameless ApiVersions and of EndTxn are those of Java before 2.4.
   * kafkajs has the same as Java 2.0.
   */
  public static boolean fitsOldJava(int handshakeVersion, int endTxnVersion) {
    return handshakeVersion <= HANDSHAKE_OF_KAFKAJS && endTxnVersion == handshakeVersion - 1;
  }

  /** Whether it is the ID that MirrorMaker gives the producer of a task that copies topics. */
  public static boolean isOfMirrorMaker(String clientId) {
    return clientId.startsWith("connector-producer-MirrorSourceConnector-");
  }

  private static Dialect named(String softwareName) {
    return TABLE.stream()
        .filter(row -> row.softwareNames.matcher(softwareName).matches())
        .findFirst()
        .orElse(UNNAMED);
  }

  /** With the quirks that depend on the version that the client gives beside its name. */
  private Dialect at(String softwareVersion) {
    String names = softwareNames.pattern();
    if (names.equals(LIBRDKAFKA) && NEWER_LIBRDKAFKA.matcher(softwareVersion).matches()) {
      return with(Quirk.NEVER_ABORTS_A_COMMIT, Quirk.RENEWS_EPOCH_AT_ABORT);
    } else if (names.equals(JAVA) && NEWER_JAVA.matcher(softwareVersion).matches()) {
      return with(Quirk.RETRIES_RECORD_DELETIONS);
    }
    return this;
  }

  private Dialect with(Quirk... more) {
    var newer = new Dialect(softwareNames.pattern(), more);
    newer.quirks.addAll(quirks);
    return newer;
  }

  public boolean has(Quirk quirk) {
    return quirks.contains(quirk);
  }
}
