package io.rangelog.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaMethod;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.rangelog.client.Admin;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.assembly.DefaultClient;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Checks the compiled classes of every module that the command includes. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("/proto/"))
          .importPackages("io.rangelog");

  /**
   * The code that the simulator replays. The client's API and assembly only adapt it to threads.
   */
  private static final DescribedPredicate<JavaClass> STATE_MACHINES =
      resideInAnyPackage(
              "io.rangelog.protocol..",
              "io.rangelog.consensus..",
              "io.rangelog.archive..",
              "io.rangelog.storage..",
              "io.rangelog.broker..",
              "io.rangelog.client..")
          .and(not(resideInAnyPackage("io.rangelog.client", "io.rangelog.client.assembly")));

  private static final Pattern NONDETERMINISTIC_CALL =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode|getenv)\\(.*",
              "java\\.time\\.\\w+\\.now\\(.*",
              "java\\.lang\\.(Strict)?Math\\.random\\(\\)",
              "java\\.util\\.(Random|SplittableRandom|Date)\\.<init>\\(\\)",
              "java\\.util\\.random\\.RandomGenerator\\.(getDefault|of)\\(.*",
              "java\\.util\\.UUID\\.randomUUID\\(\\)",
              "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
              "java\\.util\\..*\\.parallel\\w*\\(.*",
              "java\\.util\\.concurrent\\.CompletableFuture\\.(\\w+Async|\\w+Timeout)\\(.*"));

  private static final Pattern IO_OR_THREAD_CLASS =
      Pattern.compile(
          String.join(
              "|",
              "java\\.net\\..*",
              "java\\.nio\\.channels\\..*",
              "java\\.nio\\.file\\.(?!\\w+Exception).*",
              "java\\.io\\.(File|FileInputStream|FileOutputStream|FileReader|FileWriter)",
              "java\\.io\\.RandomAccessFile",
              "java\\.lang\\.(Thread|ProcessBuilder)",
              "java\\.time\\.(Clock|InstantSource)",
              "java\\.security\\.SecureRandom",
              "java\\.util\\.Timer",
              "java\\.util\\.concurrent\\.(Executors|\\w*Pool\\w*|ThreadLocalRandom)",
              "io\\.netty\\..*",
              "io\\.rangelog\\.runtime\\.(netty|file)\\..*"));

  /** Accessors such as getKeyOffset index into a byte array, not into a log. */
  private static final Pattern INTERNAL_CONCEPT =
      Pattern.compile(".*(Range(?!log)|Segment|Partition|(?<!Key|Value)Offset).*");

  @Test
  void modulesDependInOneDirection() {
    layeredArchitecture()
        .consideringOnlyDependenciesInLayers()
        .layer("protocol")
        .definedBy("io.rangelog.protocol..")
        .layer("runtime")
        .definedBy("io.rangelog.runtime..")
        .layer("client")
        .definedBy("io.rangelog.client..")
        .layer("gateway")
        .definedBy("io.rangelog.gateway..")
        .layer("kafka")
        .definedBy("io.rangelog.kafka..")
        .layer("consensus")
        .definedBy("io.rangelog.consensus..")
        .layer("storage")
        .definedBy("io.rangelog.storage..")
        .layer("archive")
        .definedBy("io.rangelog.archive..")
        .layer("s3")
        .definedBy("io.rangelog.s3..")
        .layer("broker")
        .definedBy("io.rangelog.broker..")
        .layer("server")
        .definedBy("io.rangelog.server..")
        .layer("local-cluster")
        .definedBy("io.rangelog.localcluster..")
        .layer("bench")
        .definedBy("io.rangelog.bench..")
        .layer("cli")
        .definedBy("io.rangelog.cli..")
        .whereLayer("protocol")
        .mayNotAccessAnyLayer()
        .whereLayer("runtime")
        .mayOnlyAccessLayers("protocol")
        .whereLayer("client")
        .mayOnlyAccessLayers("protocol", "runtime")
        .whereLayer("gateway")
        .mayOnlyAccessLayers("protocol", "runtime", "client")
        .whereLayer("kafka")
        .mayOnlyAccessLayers("protocol", "runtime", "client")
        .whereLayer("consensus")
        .mayOnlyAccessLayers("protocol", "runtime")
        .whereLayer("storage")
        .mayOnlyAccessLayers("protocol", "runtime")
        .whereLayer("archive")
        .mayOnlyAccessLayers("protocol", "runtime")
        .whereLayer("s3")
        .mayOnlyAccessLayers("protocol", "runtime")
        .whereLayer("broker")
        .mayOnlyAccessLayers("archive", "protocol", "runtime", "consensus", "storage")
        .whereLayer("server")
        .mayOnlyAccessLayers(
            "archive", "protocol", "runtime", "storage", "broker", "client", "gateway", "kafka")
        .whereLayer("local-cluster")
        .mayOnlyAccessLayers("protocol", "runtime", "client")
        .whereLayer("bench")
        .mayOnlyAccessLayers("protocol", "runtime", "client", "local-cluster")
        .ignoreDependency(
            resideInAPackage("io.rangelog.bench.proxy"),
            resideInAPackage("io.rangelog.broker..proto"))
        .check(CLASSES);
  }

  @Test
  void productionCommandsDoNotUseTheBenchmark() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "io.rangelog.cli.admin", "io.rangelog.cli.broker", "io.rangelog.cli.records")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.rangelog.bench..")
        .check(CLASSES);
  }

  /** The static factory methods of RangelogClient have to name its implementation. */
  @Test
  void packagesAreFreeOfCycles() {
    slices()
        .matching("io.rangelog.(**)")
        .should()
        .beFreeOfCycles()
        .ignoreDependency(RangelogClient.class, DefaultClient.class)
        .check(CLASSES);
    slices().matching("io.rangelog.(*).(*)..").should().beFreeOfCycles().check(CLASSES);
    slices().matching("io.rangelog.(*).(*).(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  /** The two exempt queues are where application threads block in send and poll. */
  @Test
  void stateMachinesUseNoSocketsFilesOrThreads() {
    noClasses()
        .that(STATE_MACHINES)
        .and()
        .haveNameNotMatching("io\\.rangelog\\.client\\..*\\.(SendBuffer|PrefetchQueue)")
        .should()
        .dependOnClassesThat(
            describe(
                "do I/O or run threads",
                type -> IO_OR_THREAD_CLASS.matcher(type.getName()).matches()))
        .check(CLASSES);
  }

  @Test
  void stateMachinesUseNoSystemClockOrUnseededRandomness() {
    noClasses()
        .that(STATE_MACHINES)
        .should()
        .accessTargetWhere(
            describe(
                "the result differs between runs",
                (JavaAccess<?> access) ->
                    NONDETERMINISTIC_CALL.matcher(access.getTarget().getFullName()).matches()))
        .check(CLASSES);
  }

  @Test
  void applicationApiExposesNoRangeSegmentPartitionOrOffset() {
    List<JavaMethod> methods =
        CLASSES
            .that(resideInAPackage("io.rangelog.client").and(not(belongToAnyOf(Admin.class))))
            .stream()
            .filter(type -> type.getModifiers().contains(JavaModifier.PUBLIC))
            .flatMap(type -> type.getMethods().stream())
            .filter(method -> method.getModifiers().contains(JavaModifier.PUBLIC))
            .toList();
    assertThat(methods).anyMatch(method -> method.getOwner().isEquivalentTo(RangelogClient.class));
    assertThat(methods).filteredOn(ArchitectureTest::exposesInternalConcept).isEmpty();
  }

  private static boolean exposesInternalConcept(JavaMethod method) {
    String name = method.getName();
    String capitalizedName = Character.toUpperCase(name.charAt(0)) + name.substring(1);
    return INTERNAL_CONCEPT.matcher(capitalizedName).matches()
        || method.getAllInvolvedRawTypes().stream()
            .anyMatch(
                type ->
                    INTERNAL_CONCEPT.matcher(type.getSimpleName()).matches()
                        || type.getPackageName()
                            .matches("io\\.rangelog\\.(protocol.*|client\\..+)"));
  }
}
