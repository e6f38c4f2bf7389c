package dev.tidewater.cli;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.domain.JavaPackage;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.tidewater.api.Codecs;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages("dev.tidewater");

    /// Each module may use only modules that come before it, so there is no cycle. `api` and `internal` are one jar.
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            api      | internal
            internal | api
            fleet    | api
            testkit  | api internal
            core     | api internal
            state    | api internal core
            broker   | broker
            kafka    | api internal core
            node     | api internal core state broker kafka
            tools    | api internal fleet testkit core state broker kafka node
            cli      | api internal testkit core kafka node tools
            """)
    void aModuleUsesOnly(String module, String others) {
        String[] allowed = Stream.of((module + " " + others).split(" "))
                .map(ArchitectureTest::packageOf)
                .toArray(String[]::new);
        noClasses()
                .that()
                .resideInAPackage(packageOf(module))
                .should()
                .dependOnClassesThat(
                        resideInAnyPackage("dev.tidewater..").and(DescribedPredicate.not(resideInAnyPackage(allowed))))
                .check(CLASSES);
    }

    /// The first line is the kernel, the second has the features, and the third has what runs them.
    @Test
    void aPackageOfTheCoreUsesOnlyEarlierOnes() {
        List<String> parts = List.of("""
                base log progress model wire state bin ledger message plan control
                schema bridge table savepoint resize logbook restore
                input translation migration worker adoption calls coordinator
                """.split("\\s+"));
        assertThat(CLASSES.getPackage("dev.tidewater.core").getSubpackages())
                .extracting(JavaPackage::getRelativeName)
                .containsExactlyInAnyOrderElementsOf(parts);
        checkOrder("core", parts);
    }

    /// Each part of the coordinator may use only parts that come before it. The classes at its top wire them together.
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            view       | view
            runtime    | runtime
            cluster    | cluster
            retention  | view
            membership | runtime cluster
            frontier   | view runtime membership
            load       | view runtime membership
            lanes      | view runtime cluster membership
            placement  | runtime retention membership load lanes
            moves      | cluster membership load lanes
            planning   | view runtime cluster membership load lanes moves
            savepoints | view cluster lanes
            resizing   | view runtime cluster membership frontier load lanes losses savepoints context
            context    | runtime cluster retention membership frontier lanes
            steering   | runtime cluster membership load lanes planning view context
            losses     | runtime cluster retention membership lanes context frontier.ExchangeBoard frontier.AggregatorLosses
            """)
    void aPartOfTheCoordinatorUsesOnly(String part, String others) {
        checkPart("core.coordinator", part, others);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            io       | io
            memory   | io
            format   | memory
            disk     | io memory format
            store    | io format disk
            upkeep   | io format disk store
            files    | io memory format disk store
            transfer | io format disk store files
            cache    | io memory format disk files transfer
            offline  | memory format store files
            savepoint | format store offline
            restore  | memory format store savepoint
            """)
    void aPartOfTheStateUsesOnly(String part, String others) {
        checkPart("state", part, others);
    }

    @Test
    void aPartOfTheWorkerUsesOnlyEarlierOnes() {
        List<String> parts = List.of(
                "schedule output context holding cursor checkpoint tenure reject combine hedge lane report".split(" "));
        checkOrder("core.worker", parts);
    }

    /// Bins only compute. What losses, resizes, bridges and savepoints mean for a record is decided in `core.input`.
    @Test
    void aBinKnowsNoFeature() {
        checkPart("core", "bin", "base model log wire state");
    }

    @Test
    void theInputKnowsNoWorker() {
        checkPart("core", "input", "base bin model log wire state ledger bridge");
    }

    private static void checkOrder(String whole, List<String> parts) {
        for (int i = 0; i < parts.size(); i++) {
            checkPart(whole, parts.get(i), String.join(" ", parts.subList(0, i + 1)));
        }
    }

    /// Each of `others` is a part, or a single class of one.
    private static void checkPart(String whole, String part, String others) {
        String[] allowed = Stream.of((part + " " + others).split(" "))
                .map(each -> packageOf(whole + "." + each))
                .toArray(String[]::new);
        noClasses()
                .that()
                .resideInAPackage(packageOf(whole + "." + part))
                .should()
                .dependOnClassesThat(resideInAnyPackage(packageOf(whole))
                        .and(DescribedPredicate.not(resideInAnyPackage(allowed)))
                        .and(DescribedPredicate.not(
                                nameMatching(".*\\." + whole + "\\.(" + others.replace(' ', '|') + ")"))))
                .check(CLASSES);
    }

    /// The simulator can replay the core only if it has no way out but the interfaces that it is given.
    @Test
    void theCoreHasNoIoAndNoThreads() {
        noClasses()
                .that()
                .resideInAPackage(packageOf("core"))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "java.net..",
                        "java.nio.file..",
                        "java.nio.channels..",
                        "java.util.concurrent.locks..",
                        "org.apache.kafka..",
                        "io.netty..")
                .orShould()
                .dependOnClassesThat()
                .haveNameMatching(
                        "java\\.io\\.(File.*|RandomAccessFile)|java\\.lang\\.(Thread|Process.*|Runtime)|java\\.util\\.Timer"
                                + "|java\\.util\\.concurrent\\.(.*Executor.*|ForkJoin.*|ThreadLocalRandom)|java\\.security\\.SecureRandom")
                .orShould()
                .callMethodWhere(target(nameMatching(".*Async|parallel|parallelStream|orTimeout|completeOnTimeout")))
                .check(CLASSES);
    }

    @Test
    void theCoreReadsNoSystemClock() {
        assertThat(CLASSES.that(resideInAnyPackage(packageOf("core"))))
                .isNotEmpty()
                .flatExtracting(JavaClass::getCodeUnitAccessesFromSelf)
                .extracting(access -> access.getTarget().getFullName())
                .noneMatch(
                        name -> name.matches(
                                "java\\.lang\\.System\\.(nanoTime|currentTimeMillis)\\(.*|java\\.time\\.\\w+\\.(now|system\\w*)\\(.*"));
    }

    /// A job whose jar has its own Jackson, Protobuf or Avro gets its own copy of `Codecs` and of the classes behind
    /// it.
    /// Those are then in another loader than the API's public classes, and can use only what is public of them.
    @Test
    void theCodecsUseOnlyWhatIsPublicOfTheRestOfTheApi() {
        JavaClass codecs = CLASSES.get(Codecs.class);
        Predicate<JavaClass> isShared = type -> !type.equals(codecs)
                && type.getPackage().equals(codecs.getPackage())
                && Modifier.isPublic(type.reflect().getNestHost().getModifiers());
        List<JavaClass> copied = Stream.concat(
                        Stream.of(codecs),
                        codecs.getTransitiveDependenciesFromSelf().stream().map(Dependency::getTargetClass))
                .filter(type -> type.getPackage().equals(codecs.getPackage()) && !isShared.test(type))
                .distinct()
                .toList();
        assertThat(copied.stream().flatMap(type -> type.getAccessesFromSelf().stream()))
                .filteredOn(access -> isShared.test(access.getTargetOwner()))
                .isNotEmpty()
                .allSatisfy(access -> assertThat(
                                access.getTarget().resolveMember().orElseThrow().getModifiers())
                        .as(access.getDescription())
                        .contains(JavaModifier.PUBLIC));
    }

    private static String packageOf(String module) {
        return "dev.tidewater." + module + "..";
    }
}
