package dev.tidewater.tools.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Partitioning;
import dev.tidewater.fleet.FleetJob;
import dev.tidewater.internal.graph.JobEnvironment;
import dev.tidewater.node.Cluster;
import dev.tidewater.tools.verify.VerifyCommand;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

@Tag("slow")
class TrimmedVerifyTest {
    private static final int CANNOT_JUDGE = 3;

    private final JobEnvironment before = JobEnvironment.current();

    /// The command sets the zone and the locale of the whole process.
    @AfterEach
    void restoreDefaults() {
        before.install();
    }

    @Test
    void aCheckThatIsBehindTheTrimmingCannotJudge(@TempDir Path dir) {
        try (Fleet fleet = new Fleet(dir, Partitioning.JAVA);
                Admin admin = Admin.create(Cluster.at(dir).kafka().clientProperties())) {
            for (int count = 1; count <= 3; count++) {
                fleet.send("van", Fleet.event(count));
                assertThat(fleet.await(FleetJob.SCORES, "van", count)).hasSize(count);
            }
            TopicPartition lane = new TopicPartition(FleetJob.TELEMETRY, fleet.laneOf("van"));
            assertThat(admin.deleteRecords(Map.of(lane, RecordsToDelete.beforeOffset(1)))
                            .all())
                    .succeedsWithin(Fleet.PATIENCE);
            StringWriter errors = new StringWriter();

            int exit = new CommandLine(new VerifyCommand())
                    .setErr(new PrintWriter(errors))
                    .execute("--dir", dir.toString(), "--follow", "1s");

            assertThat(exit).as("the exit code, after %s", errors).isEqualTo(CANNOT_JUDGE);
        }
    }
}
