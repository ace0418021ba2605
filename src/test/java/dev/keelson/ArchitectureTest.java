package dev.keelson;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Holds the code to the layout in docs/architecture.md. */
class ArchitectureTest {
  /** A package may use those in later rows. Within a row, use may go one way only. */
  private static final List<Set<String>> LAYERS =
      List.of(
          Set.of("cli"),
          Set.of("demo"),
          Set.of("bench", "node"),
          Set.of("kafka", "http", "local"),
          Set.of("group", "security"),
          Set.of("cluster"),
          Set.of("stream"),
          Set.of("peer", "store"),
          Set.of("raft", "loop", "logging", "boot"));

  /** What the simulator runs. */
  private static final String[] SIMULATED =
      packages("group", "cluster", "stream", "peer", "store", "raft", "loop");

  /** The store's real files and threads, which the simulator replaces. */
  private static final String REAL_DISK =
      "dev\\.keelson\\.store\\.(FileDisk|FileIdentity|Libc|Trickle|DiskThreads|FaultyDisk).*";

  private static final String THREADS_AND_IO =
      "java\\.lang\\.Thread(\\$.*)?|java\\.util\\.(Timer|Random)|java\\.security\\.SecureRandom"
          + "|java\\.util\\.concurrent\\.(?!TimeUnit$|Executor$|CopyOnWrite|ConcurrentLinkedQueue$).*"
          + "|java\\.net\\..*|java\\.nio\\.channels\\..*|java\\.nio\\.file\\.Files"
          + "|java\\.io\\.(File(In|Out)putStream|File|RandomAccessFile)|io\\.netty\\.channel\\..*";

  private static final String CLOCKS_AND_DICE =
      "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode)\\(.*"
          + "|java\\.time\\.\\w+\\.(now|system\\w*)\\(.*"
          + "|java\\.lang\\.Math\\.random\\(\\)|java\\.util\\.UUID\\.randomUUID\\(\\)";

  private static final JavaClasses CODE =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.keelson");

  @Test
  void importsPointDown() {
    var upward =
        CODE.stream()
            .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
            .filter(use -> use.getTargetClass().getPackageName().startsWith("dev.keelson."))
            .filter(use -> layer(use.getTargetClass()) < layer(use.getOriginClass()));

    assertThat(upward).isEmpty();
    slices().matching("dev.keelson.(*)..").should().beFreeOfCycles().check(CODE);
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
        .haveNameNotMatching(REAL_DISK)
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

  private static int layer(JavaClass type) {
    String name = type.getPackageName().split("\\.", -1)[2];
    for (int layer = 0; layer < LAYERS.size(); layer++) {
      if (LAYERS.get(layer).contains(name)) {
        return layer;
      }
    }
    throw new AssertionError("the package " + name + " has no place in LAYERS");
  }

  private static String[] packages(String... names) {
    return List.of(names).stream().map(name -> "dev.keelson." + name + "..").toArray(String[]::new);
  }
}
