package dev.keelson;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import dev.keelson.peer.Address;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds the code to the layout in docs/architecture.md. */
class ArchitectureTest {
  private static final String ROOT = "dev.keelson.";

  private static final String TOOLS =
      """
      cli cli.access cli.bench cli.init cli.merge cli.train cli.common
      demo
      bench.groups bench.doors bench.starved
      bench.crowd bench.scale bench bench.flood bench.load bench.socket bench.audit bench.job bench.plot bench.result
      local
      http.client
      security.setup
      security.client
      """;

  private static final String SERVER =
      """
      command
      node node.net node.memory
      mqtt.listener
      kafka kafka.audit kafka.admin kafka.configs kafka.replicas
      kafka.fetch kafka.share kafka.groups kafka.transactions kafka.produce kafka.routing kafka.security
        kafka.network kafka.budget kafka.dialect
      http http.accounts http.activity http.queues http.groups http.keys http.merges http.routes http.restore http.page http.etag http.network
      fault
      metrics
      activity
      status status.history status.streams
      security
      bucket
      socket
      boot
      """;

  private static final String CORE =
      """
      core
      mqtt mqtt.deliver mqtt.publish mqtt.state mqtt.will mqtt.position mqtt.feed mqtt.topic
      keys
      transaction
      queue.directory
      group group.pending group.assignor group.state group.packed
      queue.host queue
      coordinator
      door quota access
      cluster.archive cluster.member cluster.recovery cluster.controller cluster.returned cluster.audit cluster.balance
        cluster.gossip cluster.transfer cluster.placement
        cluster cluster.metadata cluster.table
      record
      partition.host partition.fetch partition.leadership partition.produce
        partition.replication partition.replica partition.archive partition.state partition
        partition.milestone partition.window
      archive
      record.decode
      peer.node peer.identity peer.transport peer.fault peer peer.health
      store.engine store.compaction store.checkpoint store.log store.wal store.segment store.packing store.disk store
      raft
      schema
      loop
      logging
      os
      """;

  /**
   * Every package, from the top down. A package may use only those that are named after it, so no
   * cycle between packages is possible.
   */
  private static final List<String> LAYERS = List.of((TOOLS + SERVER + CORE).split("\\s+"));

  private static final int MAX_CLASSES_IN_A_CYCLE = 6;

  /** What the simulator runs: all of the core module but the log's writer and the calls to C. */
  private static final String[] SIMULATED =
      packages(
          "core",
          "mqtt",
          "keys",
          "transaction",
          "queue",
          "coordinator",
          "door",
          "quota",
          "access",
          "group",
          "cluster",
          "record",
          "partition",
          "archive",
          "peer",
          "store",
          "raft",
          "schema",
          "loop");

  /** The store's real files and threads, which the simulator replaces. */
  private static final String REAL_DISK =
      "dev\\.keelson\\.store\\.disk\\.(FileDisk|FileIdentity|MarkFiles|PacedWriteback|RoomWait|UnsyncedFiles|DiskThreads|FaultyDisk|VolumeCaps).*";

  /**
   * Wraps work for an executor that it is given in a {@code FutureTask}, to be able to cancel it.
   */
  private static final String BATCH_VALIDATOR = "dev\\.keelson\\.record\\.BatchValidator.*";

  /** Draws the salt of a new password. */
  private static final String CREDENTIAL = "dev\\.keelson\\.access\\.Credential";

  /**
   * On one thread these iterate in the same order in every run. As with a {@code HashMap}, a hash
   * map's keys must not hash by identity.
   */
  private static final String SHARED_COLLECTIONS =
      "Concurrent(LinkedQueue|LinkedDeque|SkipListMap|SkipListSet|HashMap)$";

  private static final String THREADS_AND_IO =
      "java\\.lang\\.Thread(\\$.*)?|java\\.util\\.(Timer|Random)|java\\.security\\.SecureRandom"
          + "|java\\.util\\.concurrent\\.(?!TimeUnit$|atomic\\.|Executor$|CopyOnWrite|"
          + SHARED_COLLECTIONS
          + ").*"
          + "|java\\.net\\..*|java\\.nio\\.channels\\..*|java\\.nio\\.file\\.Files"
          + "|java\\.io\\.(File(In|Out)putStream|File|RandomAccessFile)|io\\.netty\\.channel\\..*";

  private static final String LOCKS = "java\\.util\\.concurrent\\.locks\\.\\w*Lock";

  /** Only disk threads, or the threads that assign partitions to consumers, take these locks. */
  private static final Set<String> LOCKED_OFF_THE_LOOPS =
      Set.of("Wal", "WalWriter", "WalFiles", "VolumeCaps", "TopicCatalog");

  private static final String CLOCKS_AND_DICE =
      "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode)\\(.*"
          + "|java\\.time\\.\\w+\\.(now|system\\w*)\\(.*"
          + "|java\\.lang\\.Math\\.random\\(\\)|java\\.util\\.UUID\\.randomUUID\\(\\)";

  /** Whatever unpacks a batch or parses its records, in kafka-clients or in a codec's library. */
  private static final String OTHER_DECODERS =
      "org\\.apache\\.kafka\\.common\\.(record|compress)\\..*\\.(records|iterator|forEach|spliterator"
          + "|\\w+Iterator(?<!batchIterator)|recordInputStream|wrapForInput|read\\w*From|filterTo)\\(.*"
          + "|java\\.util\\.zip\\.(Inflater|GZIPInput).*"
          + "|(net\\.jpountz|org\\.xerial|com\\.github\\.luben)\\..*";

  private static final JavaClasses CODE =
      new ClassFileImporter()
          .withImportOption(
              place -> !place.contains("/test-classes/") && !place.contains("-tests.jar"))
          .importPackages("dev.keelson");

  /** For each top-level class, the others that it or its nested classes use. */
  private static final Map<JavaClass, Set<JavaClass>> USES = usesByTopLevelClass();

  /** Kafka's clients put their own brackets around an IPv6 host. */
  @Test
  void kafkasAnswersNameOnlyBareHosts() {
    noClasses()
        .that()
        .resideInAPackage("dev.keelson.kafka..")
        .should()
        .callMethod(Address.class, "host")
        .check(CODE);
  }

  @Test
  void importsPointDown() {
    var upward = new TreeSet<String>();
    USES.forEach(
        (user, used) ->
            used.stream()
                .filter(type -> layer(type) < layer(user))
                .forEach(type -> upward.add(user.getName() + " uses " + type.getName())));

    assertThat(upward).isEmpty();
  }

  @Test
  void theLayersNameEveryPackageOnce() {
    var packages = USES.keySet().stream().map(ArchitectureTest::packageOf).distinct().toList();

    assertThat(LAYERS).containsExactlyInAnyOrderElementsOf(packages);
  }

  /** Raft's roles are exempt: each hands over to the others, as in the paper's figure 4. */
  @Test
  void cyclesOfClassesAreSmall() {
    Map<JavaClass, Set<JavaClass>> reach =
        USES.keySet().stream().collect(toMap(type -> type, ArchitectureTest::reachableFrom));
    var largeCycles =
        USES.keySet().stream()
            .filter(type -> !packageOf(type).equals("raft"))
            .map(
                type ->
                    reach.get(type).stream()
                        .filter(other -> reach.get(other).contains(type))
                        .map(JavaClass::getSimpleName)
                        .sorted()
                        .toList())
            .filter(cycle -> cycle.size() > MAX_CLASSES_IN_A_CYCLE)
            .distinct();

    assertThat(largeCycles).isEmpty();
  }

  @Test
  void noTwoTopLevelClassesShareAName() {
    assertThat(USES.keySet().stream().map(JavaClass::getSimpleName)).doesNotHaveDuplicates();
  }

  @Test
  void raftUsesNoLibraryAndNoOtherLayer() {
    classes()
        .that()
        .resideInAPackage("dev.keelson.raft..")
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage(
            "dev.keelson.raft..", "java.lang..", "java.util..", "java.nio", "org.jspecify..")
        .check(CODE);
  }

  @Test
  void simulatedCodeHasNoThreadClockSocketOrFileOfItsOwn() {
    noClasses()
        .that()
        .resideInAnyPackage(SIMULATED)
        .and()
        .resideOutsideOfPackages(packages("mqtt.listener"))
        .and()
        .haveNameNotMatching(REAL_DISK + "|" + BATCH_VALIDATOR + "|" + CREDENTIAL)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(THREADS_AND_IO)
        .orShould()
        .accessTargetWhere(
            describe(
                "it reads a clock or draws at random",
                access -> access.getTarget().getFullName().matches(CLOCKS_AND_DICE)))
        .check(CODE);
  }

  /** No loop may wait for another thread. A lock shows in a class as a modifier or as a type. */
  @Test
  void codeThatLoopsRunHasNoSynchronizedMethodAndNoLock() {
    var locking = new TreeSet<String>();
    for (JavaClass type : CODE) {
      if (layer(type) >= LAYERS.indexOf("command")
          && (type.getMethods().stream()
                  .anyMatch(method -> method.getModifiers().contains(JavaModifier.SYNCHRONIZED))
              || type.getDirectDependenciesFromSelf().stream()
                  .anyMatch(use -> use.getTargetClass().getName().matches(LOCKS)))) {
        locking.add(topLevel(type).getSimpleName());
      }
    }

    assertThat(locking).containsExactlyInAnyOrderElementsOf(LOCKED_OFF_THE_LOOPS);
  }

  /**
   * The benchmark is a client, and reads as clients do. {@code boot} unpacks the jars, and {@code
   * store.packing} only blocks that a node has packed.
   */
  @Test
  void onlyTheBoundedDecoderReadsRecords() {
    noClasses()
        .that()
        .resideOutsideOfPackages(packages("record.decode", "bench", "boot", "store.packing"))
        .should()
        .accessTargetWhere(
            describe(
                "it decodes records",
                access -> access.getTarget().getFullName().matches(OTHER_DECODERS)))
        .check(CODE);
  }

  @Test
  void listenersLeaveThePublishingAndTheChecksOfABatchToTheFrontDoor() {
    assertThat(
            callersOf(
                "(Partitions\\.publish|SequenceQuestion\\.\\w+|Recompression\\.of|RecordBatches\\.checkHeader"
                    + "|RecordRules\\.(admit|conversionOf)|BatchValidator\\.scan(Now|Later)|Partitions\\.isCongested)",
                "dev.keelson.kafka",
                "dev.keelson.mqtt",
                "dev.keelson.http"))
        .isEmpty();
  }

  /** A fetch waits for its partitions by itself, and has {@code Routing} begin the round. */
  @Test
  void listenersLeaveTheConfirmationOfMetadataToOneClass() {
    assertThat(
            callersOf(
                "Cluster\\.(confirmMetadata|isSyncedWithController)",
                "dev.keelson.kafka",
                "dev.keelson.http"))
        .containsExactly("Routing");
  }

  @Test
  void onlyTheTableOfDialectsSeesAClientsBrand() {
    assertThat(callersOf("ApiVersionsRequestData\\.clientSoftwareName|Dialect\\.of", ROOT))
        .containsExactly("ApiVersionsApi", "ClientContext");
  }

  /** The classes in those packages that use a method whose class and name match. */
  private static Set<String> callersOf(String methods, String... packagePrefixes) {
    var pattern = Pattern.compile(".*\\.(" + methods + ")\\(.*");
    var callers = new TreeSet<String>();
    for (JavaClass type : CODE) {
      if (Stream.of(packagePrefixes).anyMatch(type.getName()::startsWith)
          && type.getAccessesFromSelf().stream()
              .anyMatch(use -> pattern.matcher(use.getTarget().getFullName()).matches())) {
        callers.add(topLevel(type).getSimpleName());
      }
    }
    return callers;
  }

  private static Map<JavaClass, Set<JavaClass>> usesByTopLevelClass() {
    var uses = new HashMap<JavaClass, Set<JavaClass>>();
    for (JavaClass type : CODE) {
      if (!type.getSimpleName().equals("package-info")) {
        Set<JavaClass> used = uses.computeIfAbsent(topLevel(type), _ -> new HashSet<>());
        type.getDirectDependenciesFromSelf().stream()
            .map(use -> topLevel(use.getTargetClass().getBaseComponentType()))
            .filter(target -> target.getPackageName().startsWith(ROOT))
            .forEach(used::add);
      }
    }
    return uses;
  }

  private static Set<JavaClass> reachableFrom(JavaClass start) {
    var reached = new HashSet<>(Set.of(start));
    var unvisited = new ArrayDeque<>(reached);
    while (!unvisited.isEmpty()) {
      USES.get(unvisited.remove()).stream().filter(reached::add).forEach(unvisited::add);
    }
    return reached;
  }

  private static JavaClass topLevel(JavaClass type) {
    return type.getEnclosingClass().map(ArchitectureTest::topLevel).orElse(type);
  }

  private static String packageOf(JavaClass type) {
    return type.getPackageName().substring(ROOT.length());
  }

  private static int layer(JavaClass type) {
    return LAYERS.indexOf(packageOf(type));
  }

  private static String[] packages(String... names) {
    return List.of(names).stream().map(name -> ROOT + name + "..").toArray(String[]::new);
  }
}
