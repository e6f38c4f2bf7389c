package dev.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Job;
import dev.tidewater.core.model.Formats;
import dev.tidewater.node.Waits;
import dev.tidewater.node.local.LocalCluster;
import dev.tidewater.node.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/// Has a release run the shop's job through a move, an upgrade and a takeover, and packs what it leaves behind.
/// The script `old-jobs/make` runs it.
///
/// @param release its folder
/// @param dir is empty. The job's record will name it.
record OldJobMaker(Path release, int format, Path dir) {
    private static final Pattern FORMATS_OF_LINE = Pattern.compile("//(\\d+)-(\\d*) ");

    /// Longer than the notice of an upgrade, the delay of a table and the time between checkpoints.
    private static final Duration SETTLING = Duration.ofSeconds(12);

    /// Takes the release, its format, `stopped`, `killed` or `saved`, a folder to work in, and that of the copies.
    static void main(String[] args) throws Exception {
        OldJobMaker maker = new OldJobMaker(Path.of(args[0]), Integer.parseInt(args[1]), Path.of(args[3]));
        maker.compile(Path.of(args[4], "Shop.java"));
        maker.run(args[2]);
        maker.pack(Path.of(args[4], args[1] + "-" + args[2] + ".tar.xz"));
    }

    private void compile(Path source) throws IOException {
        Path classes = dir.resolve("classes");
        Path services = Files.createDirectories(classes.resolve("META-INF/services"));
        Files.writeString(services.resolve(Job.class.getName()), "Shop");
        String code = FORMATS_OF_LINE.matcher(Files.readString(source)).replaceAll(range -> {
            boolean isIn = format >= Integer.parseInt(range.group(1))
                    && (range.group(2).isEmpty() || format <= Integer.parseInt(range.group(2)));
            return isIn ? "" : "// ";
        });
        Path file = Files.writeString(dir.resolve("Shop.java"), code);
        Path jdk = Path.of(System.getProperty("java.home"), "bin");
        execute(List.of(jdk + "/javac", "-proc:none", "-cp", release + "/lib/*", "-d", "" + classes, "" + file));
        execute(List.of(jdk + "/jar", "cf", "" + dir.resolve("shop.jar"), "-C", "" + classes, "."));
    }

    private void run(String ending) throws Exception {
        LocalCluster nodes = LocalCluster.at(dir.resolve("cluster"), System.out::println);
        try (ShopTopics topics = new ShopTopics(dir.resolve("kafka"), format)) {
            topics.createForeignTopics();
            topics.sendRows("first");
            tidewater("up --coordinators 1 --workers 2 --worker-memory 400m --bins 16 --set exchange-bins=4 --lanes %d"
                            .formatted(ShopTopics.LANES)
                    + " --durability replicated --set checkpoint-interval=1s --set standbys=0"
                    + (format >= Formats.THIRD ? " --set machine=shop" : "")
                    + " --kafka %s --base-port %d --job %s"
                            .formatted(topics.bootstrap(), Ports.free().base(), dir.resolve("shop.jar")));
            sendAndAwait(topics, 0, ShopHistory.UPGRADED);
            tidewater("drain worker-0 --wait");
            tidewater("undrain worker-0");
            tidewater("upgrade --param label=second");
            topics.sendRows("second");
            Thread.sleep(SETTLING);
            sendAndAwait(topics, ShopHistory.UPGRADED, 180);
            nodes.kill("worker-1");
            sendAndAwait(topics, 180, 300);
            Thread.sleep(SETTLING);
            topics.sendSales(300, ShopHistory.ENDED);
            switch (ending) {
                case "killed" -> nodes.destroy();
                case "stopped" -> tidewater("down");
                case "saved" -> {
                    tidewater("savepoint --final --to " + dir.resolve("savepoint"));
                    tidewater("down");
                }
                default -> throw new IllegalArgumentException(ending);
            }
            topics.sendSales(ShopHistory.ENDED, ShopHistory.STORED);
            assertThat(Instant.now()).isBetween(ShopHistory.HOUR, ShopHistory.HOUR.plus(Duration.ofHours(1)));
        } finally {
            nodes.destroy();
        }
    }

    private void sendAndAwait(ShopTopics topics, int from, int to) throws Exception {
        topics.sendSales(from, to);
        for (String sink : List.of("accounts", "returned")) {
            var wanted = ShopHistory.outputs(format, to).get(sink);
            Waits.until(
                    Duration.ofMinutes(1),
                    Duration.ofMillis(200),
                    () -> topics.read(sink).equals(wanted));
            assertThat(topics.read(sink)).isEqualTo(wanted);
        }
    }

    /// The workers' disks are left out, since they are only caches.
    private void pack(Path archive) throws IOException {
        Stream<String> parts = Stream.of(
                        "kafka/broker-0/data",
                        "cluster/tidewater.conf",
                        "cluster/job.jar",
                        "cluster/store",
                        "savepoint")
                .filter(part -> Files.exists(dir.resolve(part)));
        Stream<String> tar = Stream.of("tar", "--numeric-owner", "-cJf", "" + archive, "-C", "" + dir);
        execute(Stream.concat(tar, parts).toList());
    }

    private void tidewater(String words) throws IOException {
        execute(Stream.concat(
                        Stream.of(release + "/bin/tidewater"),
                        Stream.of((words + " --dir " + dir.resolve("cluster")).split(" ")))
                .toList());
    }

    static void execute(List<String> command) throws IOException {
        Process process = new ProcessBuilder(command).inheritIO().start();
        assertThat(process.onExit().join().exitValue()).as("%s", command).isZero();
    }
}
