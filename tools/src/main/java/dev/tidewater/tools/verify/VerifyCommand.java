package dev.tidewater.tools.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidewater.core.model.Json;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Resizing;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.kafka.Causes;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.ClusterOptions;
import dev.tidewater.node.config.Secrets;
import dev.tidewater.node.config.Values;
import dev.tidewater.node.job.Hosting;
import dev.tidewater.node.job.JobRecord;
import dev.tidewater.node.job.SavedCode;
import dev.tidewater.state.savepoint.Savepoint;
import dev.tidewater.state.savepoint.SavepointException;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.tools.Converters;
import dev.tidewater.tools.Shard;
import dev.tidewater.tools.StockKafka;
import dev.tidewater.tools.Tasks;
import dev.tidewater.tools.Unchecked;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// `tidewater verify`.
@Command(
        name = "verify",
        exitCodeOnExecutionException = VerifyCommand.CANNOT_JUDGE,
        description = {
            "Compares every output of the job with a plain single-machine run, and checks who owned what.",
            "It covers the input from the job's start up to now, and the job may go on running. It keeps its lanes'"
                    + " state in memory. Exits with 1 if anything differs, and with 3 if it cannot judge the job."
        })
public final class VerifyCommand implements Callable<Integer> {
    static final int CANNOT_JUDGE = 3;

    private sealed interface Outcome {}

    private record Judged(Verdict verdict) implements Outcome {}

    private record Declined(String why) implements Outcome {}

    @Mixin
    private ClusterOptions where = new ClusterOptions();

    @Option(
            names = "--patience",
            paramLabel = "TIME",
            converter = Converters.ToDuration.class,
            description =
                    "How long to wait for a further output before those that are due count as lost. Default: 30s.")
    private Duration patience = Duration.ofSeconds(30);

    @Option(
            names = "--follow",
            paramLabel = "TIME",
            converter = Converters.ToDuration.class,
            description = "Keeps up with the job for so long, and covers the input up to then.")
    private @Nullable Duration follow;

    @Option(
            names = "--shard",
            paramLabel = "I/N",
            converter = Converters.ToShard.class,
            description = "Checks every Nth lane, from lane I. All N shards must run, with the same --run.")
    private Shard shard = Shard.ALL;

    @Option(
            names = "--run",
            paramLabel = "NAME",
            description =
                    "A new name for a check in shards, which pass exchange records through the topic JOB.verify.NAME.")
    private @Nullable String run;

    @Option(
            names = "--from",
            paramLabel = "URL",
            description =
                    "Starts from the state in this savepoint of the job. Default: the one that the job was started from, if any.")
    private @Nullable String from;

    @Option(names = "--json", description = "Prints the verdict as JSON.")
    private boolean json;

    @Override
    public Integer call() throws InterruptedException, IOException {
        if (shard.count() > 1 && run == null) {
            throw new IllegalArgumentException("--shard needs --run NAME, the same on every shard.");
        }
        if (from != null) {
            Secrets.plainStore(from);
        }
        Hosting.USUAL.install();
        Cluster cluster = where.open();
        LossCheck before = LossCheck.run(cluster);
        if (!before.findings().isEmpty()) {
            return report(before);
        }
        Optional<String> obstacle = before.whyNoReference();
        if (obstacle.isPresent()) {
            return decline(obstacle.get());
        }
        Restoration start = cluster.job().spec().restoration();
        String url = from != null || start == null ? from : start.url();
        Outcome outcome;
        try (CheckpointStore files = url == null ? null : cluster.placeOf(url)) {
            Savepoint savepoint = files == null ? null : Savepoint.open(files);
            if (savepoint != null && (start == null || !start.savepoint().equals(savepoint.id()))) {
                if (!wasTakenBy(cluster.job(), savepoint)) {
                    return decline("the job has neither taken the savepoint at " + url + ", nor been started from it");
                }
                if (!before.accepted().isEmpty()) {
                    return decline("the job has gone back, perhaps to before that savepoint, so leave --from out");
                }
            }
            outcome = compare(cluster, before, savepoint);
        } catch (SavepointException e) {
            return decline(
                    e.getMessage()
                            + " The check starts from that savepoint; --from names another place, or a later savepoint of the job");
        }

        // A log may also go back while it is being compared.
        LossCheck after = LossCheck.run(cluster);
        if (!after.findings().isEmpty()) {
            return report(after);
        }
        if (after.stoppedMs() != before.stoppedMs()) {
            return decline("the job was resized, or stopped at a final savepoint, during the check, so run it again");
        }
        if (after.accepted().size() != before.accepted().size()) {
            return decline("a loss was accepted during the check, so run it again");
        }
        return switch (outcome) {
            case Judged(Verdict verdict) -> report(verdict);
            case Declined(String why) -> decline(why);
        };
    }

    private static boolean wasTakenBy(JobRecord job, Savepoint savepoint) {
        return !savepoint.job().wasOffline()
                && SavedCode.recordOf(savepoint)
                        .filter(saved ->
                                saved.id().equals(job.id()) && saved.suffix().equals(job.suffix()))
                        .isPresent();
    }

    private int decline(String why) {
        System.out.println(
                json
                        ? new String(Json.write(Map.of("cannotJudge", why)), UTF_8)
                        : "CANNOT JUDGE: " + why + ". This says neither that the job is right nor that it is wrong.");
        return CANNOT_JUDGE;
    }

    private int report(LossCheck losses) {
        Verdict.Builder verdict = new Verdict.Builder();
        losses.findings().forEach(verdict::add);
        return report(verdict.build());
    }

    private int report(Verdict verdict) {
        System.out.println(json ? new String(Json.write(verdict), UTF_8) : verdict.report());
        return verdict.passed() ? 0 : 1;
    }

    private Outcome compare(Cluster cluster, LossCheck past, @Nullable Savepoint savepoint)
            throws InterruptedException {
        try (StockKafka kafka = new StockKafka(cluster.kafka().clientProperties());
                Spool spool = run == null
                        ? new FileSpool(Path.of(System.getProperty("java.io.tmpdir")))
                        : new KafkaSpool(kafka, cluster.layout(), Values.name(run))) {
            Verifier verifier = new Verifier(
                            cluster.layout(), cluster.versions()::graph, logsOf(cluster, kafka), spool, shard, patience)
                    .erasingBy(cluster.versions()::erasure)
                    .after(past.accepted())
                    .without(past.undone())
                    .stoppingAt(past.stoppedMs())
                    .excusing(past.compaction())
                    .startingFrom(() -> Unchecked.get(cluster::openStore));
            if (savepoint != null) {
                verifier = verifier.startingAt(savepoint);
            }
            return outcomeOf(verifier);
        }
    }

    private Outcome outcomeOf(Verifier verifier) throws InterruptedException {
        Outcome outcome;
        try {
            outcome = new Judged(follow == null ? verifier.check() : follow(verifier, follow));
        } catch (RuntimeException e) {
            String why = Causes.of(e).replaceFirst("\\.$", "");
            outcome = verifier.failureBefore(why).<Outcome>map(Judged::new).orElse(new Declined(why));
        }
        return verifier.doubt().<Outcome>map(Declined::new).orElse(outcome);
    }

    private static Logs logsOf(Cluster cluster, StockKafka kafka) {
        Layout layout = cluster.layout();
        Resizing resizing = layout.spec().resizing();
        if (resizing == null) {
            return new KafkaLogs(kafka);
        }
        String url = requireNonNull(layout.spec().restoration()).url();
        Savepoint first = Unchecked.get(() -> Savepoint.open(cluster.placeOf(url)));
        return new SplicedLogs(
                new KafkaLogs(kafka), layout, resizing, new SavedStart(first, layout, cluster.versions()::graph));
    }

    private static Verdict follow(Verifier verifier, Duration time) throws InterruptedException {
        try (Tasks<Verdict> following = new Tasks<>("follow", 1)) {
            following.start(verifier::follow);
            following.watch(time);
            verifier.endHere();
            return following.join().getFirst();
        }
    }
}
