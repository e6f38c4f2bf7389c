package dev.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.ConfigFile;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.local.Directory;
import dev.tidewater.node.local.LocalCluster;
import dev.tidewater.node.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/// Opens the jobs that each earlier release has left stopped, killed or saved, and has them go on to the newest rules
/// and through a takeover. `-Dold.jobs=REGEX` picks some by name.
@Tag("slow")
class OldJobsTest {
    private static final Path COPIES = Path.of("src/test/resources/old-jobs").toAbsolutePath();
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Duration POLL = Duration.ofMillis(500);
    private static final int SIDE_BY_SIDE = 5;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    @TestFactory
    List<DynamicTest> goOnWithAllTheirState() {
        ExecutorService pool = Executors.newFixedThreadPool(SIDE_BY_SIDE);
        List<DynamicTest> tests = IntStream.range(Formats.FIRST, Formats.NEWEST)
                .boxed()
                .flatMap(format -> Stream.of("stopped", "killed", "saved")
                        .limit(format >= Formats.FIFTH ? 3 : 2)
                        .map(ending -> new OldJob(format, dir.resolve(format + "-" + ending))))
                .filter(job -> job.name().matches(System.getProperty("old.jobs", ".*")))
                .map(job -> {
                    Future<?> run = pool.submit(() -> {
                        job.unpack();
                        job.goOn();
                        return null;
                    });
                    return DynamicTest.dynamicTest(job.name(), run::get);
                })
                .toList();
        pool.shutdown();
        return tests;
    }

    private record OldJob(int format, Path dir) {
        String name() {
            return dir.getFileName().toString();
        }

        void unpack() throws IOException {
            Path archive = COPIES.resolve(name() + ".tar.xz");
            OldJobMaker.execute(List.of("tar", "-xJf", "" + archive, "-C", "" + Files.createDirectory(dir)));
            Files.writeString(dir.resolve("cluster/token"), UUID.randomUUID().toString());
            Path config = dir.resolve("cluster/tidewater.conf");
            Files.writeString(config, onFreePorts(Files.readString(config)));
        }

        /// A local cluster's ports share all but their last two digits.
        private static String onFreePorts(String config) {
            Matcher base = Pattern.compile("shared-api-port = (\\d+)00").matcher(config);
            assertThat(base.find()).isTrue();
            return config.replaceAll(
                    "\\b" + base.group(1) + "(?=\\d\\d\\b)", "" + Ports.free().base() / 100);
        }

        void goOn() throws Exception {
            LocalCluster nodes = LocalCluster.at(dir.resolve("cluster"), System.out::println);
            try (ShopTopics topics = new ShopTopics(dir.resolve("kafka"), format)) {
                nodes.configure(ConfigFile.ALL, Setting.KAFKA, topics.bootstrap());
                nodes.configure(ConfigFile.ALL, Setting.STORE_ROUTE, "store");
                nodes.configure(ConfigFile.ALL, Setting.JAVA_OPTIONS, "-XX:TieredStopAtLevel=1"); // Saves processors.
                open();
                topics.sendSales(ShopHistory.STORED, 480);
                assertOutputs(topics, 480);
                assertCheckpointsWereRead(nodes);

                assertThat(Waits.until(PATIENCE, POLL, () -> hasNewestRules(nodes)))
                        .as(() -> name() + ": " + status(nodes))
                        .isTrue();
                topics.sendSales(480, 540);
                nodes.kill(busiestWorker(nodes));
                topics.sendSales(540, ShopHistory.END);
                assertOutputs(topics, ShopHistory.END);
            } finally {
                nodes.destroy();
            }
        }

        private void open() {
            if (format == Formats.FIRST) {
                assertThat(attempt("up").err()).contains("tidewater migrate");
                tidewater("migrate", "--convert", "bridge:returns");
            }
            if (name().endsWith("saved")) {
                tidewater("up", "--from", "" + dir.resolve("savepoint"));
            } else {
                tidewater("up");
            }
        }

        private void assertOutputs(ShopTopics topics, int sales) {
            var wanted = ShopHistory.outputs(format, sales);
            Waits.until(PATIENCE, POLL, () -> topics.outputs().equals(wanted));
            topics.outputs()
                    .forEach((sink, values) -> assertThat(values)
                            .as("%s: %s after %d sales", name(), sink, sales)
                            .isEqualTo(wanted.get(sink)));
        }

        /// The lanes are whole, so a bin that took its checkpoint for damaged would still come to the right output.
        private void assertCheckpointsWereRead(LocalCluster nodes) throws IOException {
            for (Directory.Node node : nodes.nodes()) {
                assertThat(Files.readAllLines(Path.of(node.log())))
                        .as("%s: the log of %s", name(), node.name())
                        .noneMatch(line -> line.contains("WARN BinLoader") || line.contains("WARN BinFiles"));
            }
        }

        /// A restored job has them from its start.
        private boolean hasNewestRules(LocalCluster nodes) {
            var upgrades = status(nodes).upgrades();
            return name().endsWith("saved")
                    || (JobVersion.newestOf(upgrades.versions()).rules() == Rules.NEWEST
                            && upgrades.lanesPending() == 0);
        }

        private static String busiestWorker(LocalCluster nodes) {
            return status(nodes).workers().stream()
                    .max(Comparator.comparingInt(StatusView.WorkerView::bins))
                    .orElseThrow()
                    .name();
        }

        private static StatusView status(LocalCluster nodes) {
            return nodes.cluster().operator().status();
        }

        private void tidewater(String... words) {
            Run run = attempt(words);
            assertThat(run.status())
                    .as("%s: %s gave %s", name(), List.of(words), run)
                    .isZero();
        }

        private Run attempt(String... words) {
            return Run.of(Stream.concat(Stream.of(words), Stream.of("--dir=" + dir.resolve("cluster")))
                    .toArray(String[]::new));
        }
    }
}
