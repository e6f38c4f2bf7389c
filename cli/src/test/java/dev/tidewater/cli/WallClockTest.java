package dev.tidewater.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/// Durations go by the monotonic clock, and decisions by the agreed one.
@Tag("slow")
class WallClockTest {
    /// These measure the node's clock, or count it as one vote among others.
    private static final String CLOCKS =
            "SystemClock|LoopTime|BrokerClock|KafkaAppender|KafkaLog|AdminLink|CommandClock";

    @Test
    void noOtherCodeReadsANodesOwnWallClock() {
        noClasses()
                .that()
                .haveNameNotMatching(".*\\.(%s)(\\$.*)?".formatted(CLOCKS))
                .should()
                .accessTargetWhere(DescribedPredicate.describe(
                        "the wall clock is read",
                        access -> access.getName().equals("currentTimeMillis")
                                || (access.getName().equals("now")
                                        && access.getTargetOwner()
                                                .getPackageName()
                                                .equals("java.time"))))
                .check(new ClassFileImporter()
                        .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                        .withImportOption(location -> !location.contains("-tests.jar"))
                        .importPackages(
                                "dev.tidewater.core",
                                "dev.tidewater.state",
                                "dev.tidewater.kafka",
                                "dev.tidewater.node"));
    }
}
