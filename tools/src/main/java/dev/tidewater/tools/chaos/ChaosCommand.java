package dev.tidewater.tools.chaos;

import dev.tidewater.node.config.Secrets;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.local.Ports;
import dev.tidewater.testkit.workload.OperatorsJob;
import dev.tidewater.testkit.workload.SchemasJob;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/// `tidewater chaos`.
@Command(
        name = "chaos",
        subcommands = WatchCommand.class,
        description = "Starts a cluster of its own, injects faults under load and constant moves, and checks every"
                + " promise against what its clients saw.")
public final class ChaosCommand implements Callable<Integer> {
    private static final DateTimeFormatter CLOCK = DateTimeFormatter.ofPattern("HH:mm:ss.SSS");
    /// Each takes six of the ports that are left for proxies.
    private static final int MOST_WORKERS = 8;

    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec spec;

    @Option(names = "--seed", description = "Fixes the traffic and the faults. Default: a new one.")
    long seed = ThreadLocalRandom.current().nextLong(1_000_000);

    @Option(
            names = "--job",
            description = "fleet; operators, a job with a bridge and every operator of the library, whose state"
                    + " outgrows the workers' memory; schemas, a job with a schema registry; or calls, a job"
                    + " that calls a service whose answers always differ. Default: ${DEFAULT-VALUE}.")
    String job = "fleet";

    @Option(names = "--faults", description = "How many to inject. Default: ${DEFAULT-VALUE}.")
    int faults = 50;

    @Option(
            names = "--at-once",
            description = "How many may overlap. With 1, the table shows each kind's own outage."
                    + " Default: ${DEFAULT-VALUE}.")
    int atOnce = 3;

    @Option(names = "--only", split = ",", paramLabel = "KIND", description = "Some of: ${COMPLETION-CANDIDATES}.")
    List<Fault> only = List.of();

    @Option(names = "--full-disks", description = "Also fills workers' disks, each a tmpfs. Needs the right to mount.")
    boolean fullDisks;

    @Option(names = "--workers", description = "Default: ${DEFAULT-VALUE}.")
    int workers = 4;

    @Option(names = "--rate", description = "Events a second. Default: ${DEFAULT-VALUE}.")
    int rate = 4_000;

    @Option(
            names = "--store",
            paramLabel = "URL",
            description = "An unused s3://BUCKET/PREFIX?endpoint=http://HOST:PORT. Default: a directory.")
    @Nullable
    String store;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A setting of the cluster, such as standbys=0.")
    Map<String, String> overrides = new LinkedHashMap<>();

    @Option(
            names = "--dir",
            description = "A new directory for the cluster and its logs, which stays. Default: a temporary one,"
                    + " which stays only if the run fails.")
    @Nullable
    Path dir;

    @Option(names = "--base-port", description = "The first of 100 ports on loopback. Default: free ones.")
    @Nullable
    Integer basePort;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Chaos.Settings settings = settings();
        PrintWriter out = spec.commandLine().getOut();
        out.println("Seed " + seed);
        Report report = Chaos.run(settings, line -> {
            out.println(CLOCK.format(LocalTime.now(ZoneId.systemDefault())) + " " + line);
            out.flush();
        });
        out.println();
        out.println(report.text());
        if (!report.passed()) {
            out.printf(
                    "The logs are in %s. Repeat the faults with --seed %d.%n",
                    settings.dir().resolve("logs"), seed);
        } else if (dir == null) {
            Utils.delete(settings.dir().toFile());
        }
        out.flush();
        return report.passed() ? 0 : 1;
    }

    private Chaos.Settings settings() throws IOException {
        Secrets.refuseOnCommandLine(overrides.keySet());
        demand(faults >= 0 && atOnce >= 1 && rate >= 100, "Need --faults >= 0, --at-once >= 1 and --rate >= 100.");
        demand(workers >= 2 && workers <= MOST_WORKERS, "--workers must be from 2 to " + MOST_WORKERS + ".");
        demand(dir == null || !Files.exists(dir), dir + " exists. Chaos damages what it finds, so give a new --dir.");
        demand(
                !overrides.containsKey(Setting.KAFKA.name()) && !overrides.containsKey(Setting.STORE.name()),
                "Chaos runs its own brokers, and takes a store only from --store.");
        if (store != null) {
            demand(Wiring.canRoute(store), "--store must be s3://BUCKET/PREFIX?endpoint=http://HOST:PORT.");
            overrides.put(Setting.STORE.name(), store);
        }
        Set<Fault> kinds = only.isEmpty() ? EnumSet.allOf(Fault.class) : EnumSet.copyOf(only);
        demand(fullDisks || !only.contains(Fault.FULL_DISK), "The fault full-disk needs --full-disks.");
        if (!fullDisks) {
            kinds.remove(Fault.FULL_DISK);
        }
        if (!job.equals(OperatorsJob.NAME)) {
            kinds.remove(Fault.ERASE_KEYS);
            demand(!only.contains(Fault.ERASE_KEYS), "Erasing keys needs --job operators.");
        }
        if (!job.equals(SchemasJob.NAME)) {
            kinds.removeIf(kind -> kind.scope == Fault.Scope.REGISTRY);
            demand(kinds.containsAll(only), "The faults of a registry need --job schemas.");
        }
        return new Chaos.Settings(
                Subject.named(job),
                dir == null ? Files.createTempDirectory("tidewater-chaos-") : dir,
                basePort == null ? Ports.free() : new Ports(basePort),
                seed,
                faults,
                atOnce,
                kinds,
                workers,
                rate,
                overrides);
    }

    private static void demand(boolean holds, String otherwise) {
        if (!holds) {
            throw new UserError(otherwise);
        }
    }
}
