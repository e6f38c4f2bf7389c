package dev.tidewater.node.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import dev.tidewater.broker.LocalBrokers;
import dev.tidewater.core.coordinator.cluster.ClusterRecord;
import dev.tidewater.core.coordinator.cluster.SavepointBook;
import dev.tidewater.core.coordinator.view.StatusView.UpgradesView;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.Share;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.OutputCount;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.Json;
import dev.tidewater.core.model.LanePlace;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.SavepointSchedule;
import dev.tidewater.core.model.Sizes;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.resize.ResizeRun;
import dev.tidewater.core.restore.Allowances;
import dev.tidewater.core.savepoint.Item;
import dev.tidewater.core.savepoint.LandmarkSurvey;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.core.savepoint.SavedStage;
import dev.tidewater.core.table.OfflineTables;
import dev.tidewater.core.table.TableFold;
import dev.tidewater.core.table.TableProgress;
import dev.tidewater.core.table.TableState;
import dev.tidewater.core.table.TableUpdate;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.table.Rows;
import dev.tidewater.internal.table.TableDraft;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.kafka.Durability;
import dev.tidewater.kafka.Fencing;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.kafka.TopicIdentity;
import dev.tidewater.kafka.TopicSetup;
import dev.tidewater.kafka.TopicTrimmer;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.migration.OfflineSavepoint;
import dev.tidewater.state.savepoint.Savepoint;
import dev.tidewater.state.savepoint.SavepointManifest;
import dev.tidewater.state.savepoint.SavepointWriter;
import dev.tidewater.state.savepoint.ShareWriter;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Restores on a real broker, from savepoints that tables and the test itself write. No node runs.
@Tag("slow")
class JobRestoreTest {
    private static final long TIME_MS = 1_700_000_000_000L;

    private static final String SOURCE = """
            import dev.tidewater.api.*;
            import java.time.Duration;
            import java.util.*;

            public class Visits implements Job {
                public record Tags(KEY_TYPE<String> all) {}

                static final ValueState<Long> COUNT = new ValueState<>("count", Codecs.longs());
                static final ValueState<Long> SEEN = new ValueState<>("seen", Codecs.longs());

                record Mute(List<State> states) implements KeyedFunction<Tags, String, String> {
                    public void onEvent(String value, Context<Tags, String> context) {}
                }

                public String name() {
                    return "NAME";
                }

                public void define(Flow flow, Params params) {
                    var function = new KeyedFunction<Tags, String, String>() {
                        public List<State> states() {
                            return List.of(COUNT);
                        }

                        public void onEvent(String value, Context<Tags, String> context) {}

                        public void onTimer(long tag, Context<Tags, String> context) {}
                    };
                    Duration life = Duration.parse(params.text("life", "P1D"));
                    if (!params.text("joins", "").isEmpty()) {
                        var text = Codecs.strings();
                        var rows = flow.keyedTable("NAME-rows", text, text, TableTime.loadedFirst());
                        var asks = flow.source("NAME-asks", text, text);
                        for (String join : params.text("joins", "").split(",")) {
                            flow.join(join, asks.byKey(text), rows, String::concat).sink("NAME-" + join, text);
                        }
                    }
                    if (!params.text("bridge", "").isEmpty()) {
                        var text = Codecs.strings();
                        KeyedStream<?, String> raw = params.text("bridge", "").equals("keyless")
                                ? flow.keylessBridge("NAME-raw", text, BridgeTime.arrival())
                                : flow.bridge("NAME-raw", text, text, BridgeTime.arrival());
                        raw.keyBy("values", value -> value, text, text).sink("NAME-cooked", text);
                    }
                    if (!params.text("shared", "").isEmpty()) {
                        var text = Codecs.strings();
                        flow.source("NAME-pays", text, text)
                                .join("rated", flow.sharedTable("NAME-rates", text, text), (key, _) -> key, String::concat)
                                .sink("NAME-paid", text);
                        if (params.text("shared", "").equals("more")) {
                            var _ = flow.sharedTable("NAME-fees", text, text);
                        }
                        if (params.text("shared", "").equals("slow")) {
                            var _ = flow.sharedTable("NAME-fees", text, text, params.duration("delay", Duration.ofSeconds(40)));
                        }
                    }
                    if (!params.text("compacted", "").isEmpty()) {
                        var text = Codecs.strings();
                        flow.source("NAME-changes", text, text).sink("NAME-latest", row -> row, text).compacted();
                    }
                    var kind = Partitioning.valueOf(params.text("partitioning", "ANY"));
                    var keyed = flow.source("NAME-in", Codecs.strings(), Codecs.strings(), kind)
                            .keyBy("tags", _ -> new Tags(null), Codecs.json(Tags.class), Codecs.strings());
                    switch (params.text("alarms", "")) {
                        case "ringing" -> keyed.process("alarms", function);
                        case "mute" -> keyed.process("alarms", new Mute(List.of(COUNT)));
                        case "expiring" ->
                            keyed.process("alarms", new Mute(List.of(COUNT, SEEN)), SEEN.expiresAfter(life));
                        default -> {}
                    }
                    keyed.process(params.text("operator", "visits"), function, COUNT.expiresAfter(life))
                            .sink("NAME-out", Codecs.strings());
                }

                public static class Load implements StateTable {
                    public void writeTo(StateWriter state, List<String> rows) {
                        for (String row : rows) {
                            String[] fields = row.split("=");
                            Tags key = new Tags(new KEY_CLASS<>(List.of(fields[0].split(""))));
                            state.write("visits", key, context -> {
                                context.put(COUNT, Long.valueOf(fields[1]));
                                context.setTimer(context.timeMs() + 5, Long.parseLong(fields[1]));
                            });
                        }
                    }
                }

                public static class Merge implements StateTable {
                    public void writeTo(StateWriter state, List<String> arguments) {
                        Map<Tags, List<StateWriter.Saved<Tags>>> parts = new HashMap<>();
                        for (var saved : state.<Tags>take("visits", tags -> tags.all().size() > 1)) {
                            Tags sorted = new Tags(new KEY_CLASS<>(new TreeSet<>(saved.key().all())));
                            parts.computeIfAbsent(sorted, _ -> new ArrayList<>()).add(saved);
                        }
                        parts.forEach((key, own) -> state.write("visits", key, context -> {
                            context.put(COUNT, own.stream().mapToLong(part -> part.get(COUNT)).sum());
                            own.forEach(part -> part.timers().forEach(it -> context.setTimer(it.timeMs(), it.tag())));
                        }));
                    }
                }
            }
            """;

    @TempDir
    static Path dir;

    private static LocalBrokers brokers;
    private static Topics kafka;

    @BeforeAll
    static void start() throws Exception {
        brokers = LocalBrokers.start(dir.resolve("kafka"), 1);
        kafka = Topics.open(new KafkaConfig(brokers.bootstrap()));
    }

    @AfterAll
    static void stop() throws Exception {
        kafka.close();
        brokers.close();
    }

    @Test
    void aTableGivesANewJobItsStateOnce() throws IOException {
        Config config = config("fresh", "List");
        String url = load(config, "fresh-table", "a=1", "b=2");
        assertThat(counts(url)).isEqualTo(Map.of("a", 1L, "b", 2L));

        JobRecord job = restore(url, config, Map.of());
        assertThat(job.spec().startMs()).isEqualTo(TIME_MS - 1);
        assertThat(restore(url, config, Map.of()).id()).isEqualTo(job.id());
        assertThatThrownBy(() -> restore(url, config, Map.of("bins", "64")))
                .hasMessageContaining("restored on this Kafka already");
    }

    @Test
    void whatCouldLoseOrRepeatIsRefusedAndLeavesNoJob() throws IOException {
        Config config = config("refused", "List");
        String url = load(config, "refused-table", "a=1");
        assertThatThrownBy(() -> restore(url, config, Map.of("param.operator", "other")))
                .hasMessageContainingAll("'visits' is gone", "--drop-state");
        assertThatThrownBy(() -> restore(load(config, "twice", "a=1", "a=2"), config, Map.of()))
                .hasMessageContaining("two values");
        assertThatThrownBy(() -> JobCreation.ensure(config, _ -> {})).hasMessageContaining("has not finished");

        String damaged = load(config, "damaged", "a=3");
        Files.writeString(Path.of(damaged, "state-1-0", "table1.0.items"), "rot");
        assertThatThrownBy(() -> restore(damaged, config, Map.of()))
                .hasMessageContaining("state-1-0/table1.0.items has a wrong checksum");
        assertThat(JobRecord.read(kafka, "refused")).isEmpty();
    }

    @Test
    void onlyTheLastSavepointOfAJobGetsItsTopics() throws IOException {
        Config config = config("heir", "List");
        JobRecord old = JobCreation.ensure(config, _ -> {});
        append("heir-in", "heir-in", "heir-out");
        Config next = config.with(Map.of("store", dir.resolve("heir-next").toString()));
        assertThatThrownBy(() -> restore(save(config, old, "live", null, 1), next, Map.of()))
                .hasMessageContaining("is not final");
        assertThatThrownBy(() -> restore(save(config, old, "beyond", 0L, 9), next, Map.of()))
                .hasMessageContaining("offset 9 of heir-in-0");
        decide("heir.ledger");
        assertThatThrownBy(() -> restore(save(config, old, "stale", 0L, 1), next, Map.of()))
                .hasMessageContaining("has run since");

        String last = save(config, old, "last", 1L, 1);
        assertThatThrownBy(() -> restore(last, next, Map.of("lanes", "1")))
                .hasMessageContaining("cannot take any away");
        assertThatThrownBy(() -> restore(last, config, Map.of())).hasMessageContaining("belongs to another job");
        new TopicSetup(kafka).grow(List.of(new Topic("heir-in", 3, Topic.Use.SOURCE)));
        assertThatThrownBy(() -> restore(last, next, Map.of("lanes", "3", "param.partitioning", "JAVA")))
                .hasMessageContaining("Partitioning.ANY");

        assertThat(JobRecord.read(kafka, "heir")).contains(old);

        JobRecord heir = restore(last, next, Map.of("lanes", "3"));
        assertThat(heir.spec().inheritance().offsets())
                .containsEntry("heir-in", List.of(1L, 0L, 0L))
                .containsEntry("heir-out", List.of(1L));
        assertThat(heir.topics()).containsKey("heir.ledger.2").doesNotContainKey("heir.ledger");
        assertThat(JobRecord.read(kafka, "heir")).contains(heir);

        append("heir.ledger.2", "heir-out");
        heir.amend(kafka, _ -> old); // Kafka loses the record of the restore.
        assertThatThrownBy(() -> JobCreation.ensure(config, _ -> {})).hasMessageContaining("heir.ledger");
        assertThatThrownBy(() -> restore(
                        last,
                        config,
                        Map.of("lanes", "3", "store", dir.resolve("heir-again").toString())))
                .hasMessageContaining("heir.ledger");
    }

    @Test
    void aSourceKeepsItsPartitionsAndFurtherLanesGetATopicOfTheJob() throws IOException {
        Config config = config("wide", "List").with(Map.of("param.partitioning", "JAVA"));
        String first = save(config, JobCreation.ensure(config, _ -> {}), "wide-first", 0L, 0);
        Config wider =
                config.with(Map.of("lanes", "4", "store", dir.resolve("wide-2").toString()));

        JobRecord wide = restore(first, wider, Map.of());

        assertThat(kafka.identify("wide-in").partitions()).isEqualTo(2);
        assertThat(List.of(1, 2))
                .map(wide.layout(JobCode.load(wider), wider).stage(0)::partition)
                .containsExactly(new Partition("wide-in", 1), new Partition("wide.lanes.wide-in.2", 2));

        restore(
                save(wider, wide, "wide-second", 0L, 0),
                wider,
                Map.of("store", dir.resolve("wide-3").toString()));
        assertThat(kafka.identify("wide-in").partitions()).isEqualTo(2);
        assertThat(kafka.identify("wide.lanes.wide-in.3").partitions()).isEqualTo(4);
    }

    /// A resize leaves a job in the same shape as the first restore does.
    @Test
    void aRestoreThatKafkaHasLostIsRegainedFromTheStore() throws IOException {
        Config config = config("undone", "List");
        JobRecord first = JobCreation.ensure(config, _ -> {});
        String url = save(config, first, "undone-last", 0L, 0);
        Map<String, String> store = Map.of("store", dir.resolve("undone-2").toString());
        JobRecord second = restore(url, config, store);

        var _ = second.amend(kafka, _ -> first);
        assertThat(JobCreation.ensure(config.with(store), _ -> {})).isEqualTo(second);

        var _ = second.amend(kafka, _ -> first);
        assertThat(restore(url, config, store)).isEqualTo(second);
        assertThat(JobRecord.read(kafka, "undone")).contains(second);
    }

    @Test
    void twoRestoresThatKafkaHasLostAreRegained() throws IOException {
        Config config = config("twice", "List");
        JobRecord first = JobCreation.ensure(config, _ -> {});
        JobRecord job = first;
        for (String name : List.of("twice-2", "twice-3")) {
            String url = save(config, job, name + "-from", 0L, 0);
            config = config.with(Map.of("store", dir.resolve(name).toString()));
            job = restore(url, config, Map.of());
        }

        var _ = job.amend(kafka, _ -> first);
        assertThat(JobCreation.ensure(config, _ -> {})).isEqualTo(job);
        try (CheckpointStore store = CheckpointStore.attach(config.store())) {
            assertThat(new StoredAmendments(store).topicsOfAllLayouts())
                    .as("what `delete` looks for")
                    .containsEntry("twice.ledger", first.topics().get("twice.ledger"));
        }
    }

    @Test
    void aRestoreIsUndoneOnlyOnceKafkaHasGoneBackPastItsSavepoint() throws IOException {
        Config config = config("back", "List").with(Map.of("param.compacted", "yes"));
        JobRecord first = JobCreation.ensure(config, _ -> {});
        Layout layout = first.layout(JobCode.load(config), config);
        append("back-in", "back-changes");
        String url = save(config, first, "back-last", 0L, 1);
        Config next = config.with(Map.of("store", dir.resolve("back-2").toString()));
        JobRecord second = restore(url, next, Map.of());
        assertThatThrownBy(() -> undo(url, next))
                .hasMessageContaining("has not taken the former job's own topics back");

        TopicSetup setup = new TopicSetup(kafka);
        JobRecord whole = withTopics(first, setup.create(layout, first.durability()));
        var _ = second.amend(kafka, _ -> whole);
        assertThatThrownBy(() -> undo(url, next)).hasMessageContaining("has lost nothing");

        setup.delete(List.of("back-in"));
        Waits.until(Waits.FOREVER, Duration.ofMillis(50), () -> !kafka.exists("back-in"));
        JobRecord earlier = withTopics(first, setup.create(layout, first.durability()));
        var _ = second.amend(kafka, _ -> earlier);
        assertThat(RestoredRecord.regain(earlier, next, kafka).id()).isEqualTo(second.id());

        Duration ownLag = Duration.ofDays(9);
        Duration heldLag = lagAfterHold(next.store(), ownLag, true);

        assertThat(undo(url, next)).isEqualTo(earlier);
        assertThat(lagAfterHold(config.store(), heldLag, false))
                .as("the lag that the sink had before the restored job held its compaction")
                .isEqualTo(ownLag);
        assertThat(undo(url, next)).as("when it is given again").isEqualTo(earlier);
        assertThat(RestoredRecord.regain(earlier, next, kafka)).isEqualTo(earlier);
        assertThat(RestoreUndoing.lastIncarnation(earlier)).isEqualTo(2);
    }

    private static Duration lagAfterHold(String url, Duration lag, boolean isNeeded) throws IOException {
        List<Duration> set = new ArrayList<>();
        try (CheckpointStore store = CheckpointStore.attach(url)) {
            var _ = new CompactionHold(store, Duration.ofDays(1), (_, wanted) -> set.add(wanted))
                    .heed("back-latest", lag, isNeeded, TIME_MS);
        }
        return set.getLast();
    }

    @Test
    void twoRestoresAndAResizeAreUndoneAtOnce() throws IOException {
        Config config = config("far", "List");
        JobRecord first = JobCreation.ensure(config, _ -> {});
        Layout layout = first.layout(JobCode.load(config), config);
        append("far-in");
        String url = save(config, first, "far-last", 0L, 1);
        Config next = config.with(Map.of("store", dir.resolve("far-2").toString()));
        JobRecord second = restore(url, next, Map.of());
        Config last = config.with(Map.of("store", dir.resolve("far-3").toString()));
        JobRecord third = restore(save(next, second, "far-later", 0L, 1), last, Map.of());
        JobSpec resized = Json.read(
                new String(Json.write(third.spec()), UTF_8)
                        .replace("\"incarnation\":3", "\"incarnation\":4")
                        .getBytes(UTF_8),
                JobSpec.class);
        try (CheckpointStore store = CheckpointStore.attach(last.store())) {
            new StoredAmendments(store).keepSuccessor(resized);
        }

        TopicSetup setup = new TopicSetup(kafka);
        setup.delete(List.of("far-in"));
        Waits.until(Waits.FOREVER, Duration.ofMillis(50), () -> !kafka.exists("far-in"));
        JobRecord earlier = withTopics(first, setup.create(layout, first.durability()));
        var _ = third.amend(kafka, _ -> earlier);

        assertThat(undo(url, last)).isEqualTo(earlier);
        assertThat(List.of(next, last))
                .allMatch(each -> RestoredRecord.regain(earlier, each, kafka).equals(earlier));
        assertThat(RestoreUndoing.lastIncarnation(earlier)).isEqualTo(4);
        try (CheckpointStore store = CheckpointStore.attach(first.store())) {
            assertThat(new Logbook(StoredLogbook.of(store, first).readNow()).undoneCounts())
                    .allMatch(count -> count.count() == 0)
                    .map(OutputCount::incarnation)
                    .containsOnly(2, 3, 4);
        }
    }

    private static JobRecord withTopics(JobRecord job, Map<String, TopicIdentity> topics) {
        return job.with(new JobRecord.Incarnation(job.spec(), topics), null);
    }

    private static JobRecord undo(String url, Config restored) {
        try (JobRestore restore = JobRestore.open(
                new RestoreRequest(url, 0, 1, dir, Consent.NONE, Set.of(), Set.of(), Allowances.NONE, false))) {
            return restore.undo(restored, () -> {});
        }
    }

    /// A job whose source has grown stops at just that time.
    @Test
    void anUpgradeThatIsDueAtTheSavepointsTimeHolds() throws IOException {
        assertThat(restoreBeforeUpgrade("due", 0).params()).containsEntry("alarms", "expiring");
    }

    /// It stops a few seconds before that time if the partitions are found soon after.
    @Test
    void oneThatIsDueLaterKeepsItsTimeInEveryLane() throws IOException {
        JobRecord job = restoreBeforeUpgrade("soon", 3_000);

        JobCode code = JobCode.load(config("soon", "List"));
        Layout layout = new Layout(code.graph(job.params()), job.spec());
        VersionStore store = new VersionStore(job, code, layout.graph(), job.store(), dir);
        List<JobVersion> upgrades;
        try (KafkaLog log = openLog()) {
            upgrades = new StoredLedgers(log, layout).cluster().upgrades();
        }
        assertThat(job.params()).doesNotContainKey("alarms");
        assertThat(upgrades)
                .extracting(JobVersion::fromMs)
                .containsExactly(job.spec().restoredMs() + 3_000);
        assertThat(store.newest(upgrades).params()).containsEntry("alarms", "expiring");
        assertThat(layout.lanes())
                .allSatisfy(
                        lane -> assertThat(new LaneLedger(layout, lane).origin().versions())
                                .isEqualTo(upgrades));
    }

    @Test
    void oneThatAddsTopicsHoldsFromTheSavepointIfItIsDueJustAfterIt() throws IOException {
        assertThat(restoreBeforeUpgrade("wider", 3_000, Map.of("compacted", "yes"))
                        .params())
                .containsKey("compacted");
        JobRecord later = restoreBeforeUpgrade("later", 60_000, Map.of("compacted", "yes"));
        assertThat(later.params()).doesNotContainKey("compacted");
        assertThat(later.spec().beginning().upgrades()).isEmpty();
    }

    @Test
    void anUpgradeThatALaterOneHasReplacedStaysAway() throws IOException {
        Map<String, String> shorter = Map.of("life", "PT9H");
        Map<String, String> wider = Map.of("compacted", "yes");

        JobRecord dropped = restoreBefore(
                "dropped", new Due(90_000, shorter), new Due(60_000, Map.of("life", "PT8H", "compacted", "yes")));
        JobRecord sooner = restoreBefore("sooner", new Due(90_000, shorter), new Due(60_000, shorter));
        JobRecord narrow = restoreBefore("narrow", new Due(8_000, wider), new Due(5_000, shorter));

        assertSoftly(softly -> {
            softly.assertThat(dropped.spec().beginning().upgrades()).isEmpty();
            softly.assertThat(sooner.spec().beginning().upgrades())
                    .extracting(JobVersion::fromMs)
                    .containsExactly(sooner.spec().restoredMs() + 60_000);
            softly.assertThat(narrow.params()).doesNotContainKey("compacted");
        });
    }

    @Test
    void aPendingUpgradeDoesNotTakeBackWhatAChangedSavepointHasPutIn() throws IOException {
        JobRecord later = restoreChanged("mended", 60_000, Map.of("param.life", "PT20H"));
        JobRecord due = restoreChanged("prompt", 0, Map.of("param.life", "PT20H"));
        JobRecord same = restoreChanged("alike", 60_000, Map.of());

        assertSoftly(softly -> {
            softly.assertThat(later.spec().beginning().upgrades()).isEmpty();
            softly.assertThat(due.params()).containsEntry("life", "PT20H");
            softly.assertThat(same.spec().beginning().upgrades()).hasSize(1);
        });
    }

    private static JobRecord restoreChanged(String name, long dueInMs, Map<String, String> changes) throws IOException {
        Config config = config(name, "List");
        String url = dir.resolve(name + "-copy").toString();
        new TableSavepoint(config.with(changes), "Visits$Load", List.of(), url)
                .rewrite(saveBefore(config, name, new Due(dueInMs, Map.of("life", "PT9H"))), Consent.NONE);
        return restore(url, config, Map.of("store", dir.resolve(name + "-2").toString()));
    }

    /// An upgrade that is due so long after the savepoint's time.
    private record Due(long inMs, Map<String, String> params) {}

    private static JobRecord restoreBeforeUpgrade(String name, long beforeMs) throws IOException {
        return restoreBeforeUpgrade(name, beforeMs, Map.of("alarms", "expiring"));
    }

    private static JobRecord restoreBeforeUpgrade(String name, long beforeMs, Map<String, String> params)
            throws IOException {
        return restoreBefore(name, new Due(beforeMs, params));
    }

    private static JobRecord restoreBefore(String name, Due... upgrades) throws IOException {
        Config config = config(name, "List");
        return restore(
                saveBefore(config, name, upgrades),
                config,
                Map.of("store", dir.resolve(name + "-2").toString()));
    }

    private static String saveBefore(Config config, String name, Due... upgrades) throws IOException {
        JobRecord job = JobCreation.ensure(config, _ -> {});
        JobCode code = JobCode.load(config);
        long timeMs = Math.max(TIME_MS, job.spec().startMs() + 2);
        VersionStore store = new VersionStore(job, code, code.graph(job.params()), job.store(), dir);
        List<JobVersion> pending = new ArrayList<>();
        for (Due due : upgrades) {
            long fromMs = timeMs + due.inMs();
            String id = store.draft(
                            new UpgradesView(List.copyOf(pending), 0, 0), null, due.params(), Consent.NONE, fromMs)
                    .store();
            pending.add(new JobVersion(pending.size() + 2, id, fromMs));
        }
        return save(config, job, name + "-last", 0L, 0, pending);
    }

    @Test
    void aRefusalOfAnExistingSourceLeavesNoTopicBehind() throws IOException {
        Config config = config("ahead", "List");
        String url = load(config, "ahead-table", "a=1");
        new TopicSetup(kafka).create(List.of(new Topic("ahead-in", 3, Topic.Use.SOURCE)), Durability.SYNCED);

        assertThatThrownBy(() -> restore(url, config, Map.of("lanes", "2", "bins", "6")))
                .hasMessageContaining("ahead-in cannot be used");
        assertThat(restore(url, config, Map.of("lanes", "3", "bins", "6"))
                        .spec()
                        .lanes())
                .isEqualTo(3);
    }

    @Test
    void aJobWhoseSourceHasGrownCanBeStarted() throws IOException {
        Config config = config("grown", "List");
        JobRecord job = JobCreation.ensure(config, _ -> {});
        String source = job.layout(JobCode.load(config), config).stage(0).topic();
        new TopicSetup(kafka).grow(List.of(new Topic(source, 3, Topic.Use.SOURCE)));

        assertThat(JobCreation.ensure(config, _ -> {})).isEqualTo(job);
    }

    @Test
    void aCompactedSinkKeepsItsPartitionsUnderAnyMultipleOfItsLanes() throws IOException {
        Config config = config("kept", "List").with(Map.of("param.compacted", "yes"));
        String first = save(config, JobCreation.ensure(config, _ -> {}), "kept-first", 0L, 0);
        Config wider =
                config.with(Map.of("lanes", "4", "store", dir.resolve("kept-2").toString()));
        assertThatThrownBy(() -> restore(first, wider, Map.of("lanes", "3")))
                .hasMessageContaining("no multiple of its partitions");

        String second = save(wider, restore(first, wider, Map.of()), "kept-second", 0L, 0);
        Config last = wider.with(Map.of("store", dir.resolve("kept-3").toString()));
        JobRecord third = restore(second, last, Map.of());

        assertThat(third.layout(JobCode.load(last), last).stage(0).sinks(3)).contains(new Partition("kept-latest", 1));
        assertThat(requireNonNull(third.topics().get("kept-latest")).partitions())
                .isEqualTo(2);
    }

    @Test
    void aTableMergesTheStateOfEqualKeysThatALinkedSetHasSplit() throws IOException {
        Config listed = config("split", "List");
        Config linked = config("split", "LinkedHashSet");
        String split = load(listed, "split-table", "ab=1", "ba=2", "c=4");
        blameOn(linked, split);
        String merged = dir.resolve("merged").toString();
        new TableSavepoint(listed, "Visits$Merge", List.of(), merged).rewrite(split, Consent.NONE);

        assertThat(counts(merged)).isEqualTo(Map.of("ab", 3L, "c", 4L));
        List<String> timers = new ArrayList<>();
        read(merged, item -> {
            if (item instanceof Item.Timer timer) {
                timers.add(keyOf(item) + " " + (timer.tag() < 0 ? "expiry" : timer.tag()));
            }
        });
        assertThat(timers).containsExactlyInAnyOrder("ab 1", "ab 2", "ab expiry", "c 4", "c expiry");
        assertThat(restore(merged, listed, Map.of()).fingerprint())
                .isEqualTo(JobCode.load(listed).fingerprint());
    }

    @Test
    void aDumpShowsAValueThatHasATimeToLive() throws IOException {
        Config config = config("dumped", "List").with(Map.of("param.life", "PT2H"));
        List<Map<String, Object>> lines = new ArrayList<>();

        SavepointDump.dump(
                load(config, "dumped-table", "a=1450"),
                new SavepointDump.Choice(null, null, _ -> true, false),
                lines::add);

        assertThat(lines)
                .filteredOn(line -> "count".equals(line.get("state")))
                .singleElement()
                .satisfies(line -> assertThat(line)
                        .containsEntry("value", "1450")
                        .containsEntry("expiresMs", TIME_MS - 1 + 7_200_000)
                        .doesNotContainKey("entry"));
    }

    @Test
    void aChangedSavepointCannotHideFromARestoreHowItsTopicsWereUsed() throws IOException {
        Config config = config("hidden", "List").with(Map.of("param.bridge", "keyed"));
        String saved = load(config, "hidden-table", "a=1");
        TableSavepoint keyless = new TableSavepoint(
                config.with(Map.of("param.bridge", "keyless")),
                "Visits$Merge",
                List.of(),
                dir.resolve("hidden-copy").toString());

        assertThatThrownBy(() -> keyless.rewrite(saved, Consent.NONE)).hasMessageContaining("a keyless bridge");
    }

    @Test
    void aKeyedTableIsLoadedAgainForAJoinThatLacksItsRows() throws IOException {
        Config config = config("joined", "List").with(Map.of("param.joins", "old"));
        new TopicSetup(kafka)
                .create(List.of(new Topic("joined-rows", 1, Topic.Use.SOURCE)), JobCreation.durability(config));
        JobRecord old = JobCreation.ensure(config, _ -> {});
        append("joined-rows", "joined-rows", "joined-in", "joined-asks");
        String last = save(config, old, "joined-last", 0L, 1);
        Config next = config.with(Map.of("store", dir.resolve("joined-next").toString(), "param.joins", "old,added"));
        assertThatThrownBy(() -> restore(last, next, Map.of())).hasMessageContaining("--drop-state old");

        JobSpec heir = restore(last, next, Map.of(), "old").spec();
        assertThat(heir.startOffsets()).containsEntry("joined-rows", List.of(0L));
        assertThat(heir.loadedBefore()).containsEntry("joined-rows", List.of(2L));
    }

    @Test
    void tablesKeepTheirRowsInOtherTopics() throws IOException {
        // As on another Kafka, none of the job's topics is left.
        JobSpec heir = restoreTablesWithout("moved", topic -> topic.startsWith("moved"));

        TableState state = firstTablesIn("moved.tables");
        assertThat(state.rows())
                .hasEntrySatisfying(
                        "moved-rates", rows -> assertThat(rows.bytes()).isEqualTo(rates().bytes()));
        assertThat(requireNonNull(state.progress().get("moved-rates")).places())
                .map(TableProgress.Place::offset)
                .containsExactly(0L);
        assertThat(state.untilMs())
                .as("the first time that the new topic can change")
                .isEqualTo(TIME_MS - 1);
        assertThat(heir.loadedBefore()).isEmpty();
        assertThat(heir.beginning().movedTables()).containsExactly("moved-rates");
    }

    @Test
    void aSharedTableIsMovedWithoutItsRowsOnlyIfTheNewTopicIsSaidToHaveThem() throws IOException {
        Config config = config("rowless", "List").with(Map.of("param.shared", "yes"));
        List<Topic> table = List.of(new Topic("rowless-rates", 1, Topic.Use.SOURCE));
        TopicSetup setup = new TopicSetup(kafka);
        setup.create(table, JobCreation.durability(config));
        JobRecord old = JobCreation.ensure(config, _ -> {});
        String url = save(config, old, "rowless-last", 0L, 0);
        SavepointManifest saved = Savepoint.open(CheckpointStore.attach(url)).manifest();
        Files.delete(Path.of(url, "savepoint", "manifest.json"));
        SavepointWriter writer = new SavepointWriter(CheckpointStore.attach(url), old.id());
        JobCode code = JobCode.load(config);
        writer.seal(
                new VersionStore(old, code, code.graph(old.params()), old.store(), dir).copyTo(writer, saved.job()));
        setup.delete(kafka.names().stream()
                .filter(name -> name.startsWith("rowless"))
                .toList());
        setup.create(table, JobCreation.durability(config));
        Config next = config.with(Map.of("store", dir.resolve("rowless-next").toString()));

        assertThatThrownBy(() -> restore(url, next, Map.of())).hasMessageContaining("--whole-table rowless-rates");

        append("rowless-rates");
        Allowances whole = new Allowances(Set.of(), Map.of(), false, Set.of(), Set.of("rowless-rates"));
        try (JobRestore restore =
                JobRestore.open(new RestoreRequest(url, 0, 1, dir, Consent.NONE, Set.of(), Set.of(), whole, false))) {
            assertThat(restore.ensure(next, _ -> {})).isPresent();
        }
    }

    @Test
    void aMoveByAnEarlierReleasesSavepointSaysThatItKnowsOfNoSchedule() throws IOException {
        Config config = config("silent", "List");
        JobRecord job = JobCreation.ensure(config, _ -> {});
        JobSpec own = job.spec();
        JobSpec fifth = new JobSpec(
                own.lanes(),
                own.bins(),
                own.exchangeLanes(),
                own.exchangeBins(),
                own.secret(),
                Map.of(),
                Formats.FIFTH);
        String url = save(config, job.with(new JobRecord.Incarnation(fifth, job.topics()), null), "silent-last", 0L, 0);
        new TopicSetup(kafka)
                .delete(kafka.names().stream()
                        .filter(name -> name.startsWith("silent"))
                        .toList());
        List<String> said = new ArrayList<>();

        try (JobRestore restore = JobRestore.open(
                new RestoreRequest(url, 0, 1, dir, Consent.NONE, Set.of(), Set.of(), Allowances.NONE, false))) {
            var _ = restore.ensure(
                    config.with(Map.of("store", dir.resolve("silent-2").toString())), said::add);
        }

        assertThat(said).anyMatch(line -> line.contains("tidewater savepoint schedule"));
    }

    @Test
    void aSharedTableIsLoadedAnewIfItsTopicWasMadeAgainOnTheSameKafka() throws IOException {
        JobSpec heir = restoreTablesWithout("remade", "remade-rates"::equals);

        TableState state = firstTablesIn("remade.tables.2");
        assertThat(state.rows()).isEmpty();
        assertThat(state.progress()).isEmpty();
        assertThat(heir.beginning().movedTables()).isEmpty();
    }

    @Test
    void soDoTheChangesThatALaggingLaneHasYetToMeet() throws IOException {
        TableDraft changed = new TableDraft(rates());
        assertThat(changed.put("gbp".getBytes(UTF_8), "1.15".getBytes(UTF_8))).isNull();
        Config config = tablesConfig("lagged");
        String last =
                saveTables("lagged", topic -> topic.startsWith("lagged"), 1_000, rates(), rates(), changed.rows());
        new TopicSetup(kafka)
                .create(List.of(new Topic("lagged-fees", 1, Topic.Use.SOURCE)), JobCreation.durability(config));
        String store = dir.resolve("lagged-next").toString();

        assertThatThrownBy(() -> restore(last, config, Map.of("store", store, "param.shared", "more")))
                .hasMessageContaining("changes of the shared table 'lagged-rates'");
        assertThat(kafka.names()).doesNotContain("lagged.tables");

        restore(last, config, Map.of("store", store));
        TableFold fold = new TableFold(List.of());
        Map<Long, Integer> rows = new HashMap<>();
        try (BlockingLog log = new BlockingLog(kafka)) {
            log.readWhile(new Partition("lagged.tables", 0), 0, record -> {
                assertThat(fold.accept(record.offset(), record.value())).isTrue();
                rows.put(
                        fold.fromMs(),
                        requireNonNull(fold.state().rows().get("lagged-rates"))
                                .all()
                                .size());
                return true;
            });
        }
        assertThat(rows).isEqualTo(Map.of(0L, 1, TIME_MS + 1_000, 2));
        assertThat(requireNonNull(fold.state().progress().get("lagged-rates")).places())
                .map(TableProgress.Place::offset)
                .containsExactly(0L);
    }

    @Test
    void aRestoreWaitsForAChangeThatWouldHoldItsTablesUp() throws IOException {
        long centuryMs = Duration.ofDays(36_500).toMillis();
        String last = saveTables("frozen", topic -> topic.startsWith("frozen"), centuryMs, rates(), rates(), Rows.NONE);

        assertThatThrownBy(() -> restore(
                        last,
                        tablesConfig("frozen"),
                        Map.of("store", dir.resolve("frozen-next").toString())))
                .hasMessageContaining("'frozen-rates' could not change until then");
        assertThat(kafka.names()).doesNotContain("frozen.tables");
    }

    @Test
    void aLongerDelayIsRefusedUntilItsTopicKeepsChangesForAsLong() throws IOException {
        Config config = config("slow", "List").with(Map.of("param.shared", "slow"));
        new TopicSetup(kafka)
                .create(
                        Stream.of("slow-rates", "slow-fees")
                                .map(name -> new Topic(name, 1, Topic.Use.COMPACTED))
                                .toList(),
                        JobCreation.durability(config));
        assertThatThrownBy(() -> JobCreation.ensure(config, _ -> {}))
                .hasMessageContainingAll("slow-fees", "min.compaction.lag.ms to 40000");

        delayCompaction("slow-fees", Duration.ofSeconds(40));
        JobCode code = JobCode.load(config);
        Graph first = JobCreation.ensure(config, _ -> {}).layout(code, config).graph();
        Graph slower = code.graph(Map.of("shared", "slow", "delay", "50s"));
        assertThatThrownBy(() -> TableTopics.prepare(slower, first, kafka, config))
                .hasMessageContaining("min.compaction.lag.ms to 50000");
        assertThatNoException().isThrownBy(() -> TableTopics.prepare(slower, slower, kafka, config));
    }

    @Test
    void aTopicThatIsMadeForSuchATableKeepsThem() throws IOException {
        Config config = config("made", "List").with(Map.of("broker-quorum", "localhost:1"));

        TableTopics.prepare(JobCode.load(config).graph(Map.of("shared", "slow")), null, kafka, config);

        awaitCompactionLag("made-fees", Duration.ofSeconds(40));
        assertThat(kafka.compactionLag("made-rates")).contains(Duration.ZERO);
    }

    private static void delayCompaction(String topic, Duration lag) {
        new TopicTrimmer(kafka).delayCompaction(topic, lag);
        awaitCompactionLag(topic, lag);
    }

    private static void awaitCompactionLag(String topic, Duration lag) {
        assertThat(Waits.until(
                        Duration.ofMinutes(1),
                        Duration.ofMillis(50),
                        () -> kafka.compactionLag(topic).equals(Optional.of(lag))))
                .isTrue();
    }

    private static Rows rates() {
        TableDraft rates = new TableDraft(Rows.NONE);
        assertThat(rates.put("usd".getBytes(UTF_8), "0.90".getBytes(UTF_8))).isNull();
        return rates.rows();
    }

    /// Saves a job with both kinds of table, deletes some topics, makes those of the tables again, and restores it.
    private static JobSpec restoreTablesWithout(String name, Predicate<String> isDeleted) throws IOException {
        String last = saveTables(name, isDeleted, 1_000, rates());
        return restore(
                        last,
                        tablesConfig(name),
                        Map.of("store", dir.resolve(name + "-next").toString()))
                .spec();
    }

    private static Config tablesConfig(String name) throws IOException {
        return config(name, "List").with(Map.of("param.joins", "old", "param.shared", "yes"));
    }

    /// @param versions the shared table's rows up to the savepoint's time, and in each step after it
    private static String saveTables(String name, Predicate<String> isDeleted, long stepMs, Rows... versions)
            throws IOException {
        Config config = tablesConfig(name);
        List<Topic> tables = List.of(
                new Topic(name + "-rows", 1, Topic.Use.SOURCE), new Topic(name + "-rates", 1, Topic.Use.SOURCE));
        TopicSetup setup = new TopicSetup(kafka);
        setup.create(tables, JobCreation.durability(config));
        JobRecord old = JobCreation.ensure(config, _ -> {});
        try (BlockingLog log = new BlockingLog(kafka)) {
            for (int index = 0; index < versions.length; index++) {
                TableState state = new TableState(
                                TIME_MS + stepMs * index, Map.of(name + "-rates", versions[index]), Map.of())
                        .movedTo(Map.of(name + "-rates", List.of(7L)));
                TableUpdate.whole(TableUpdate.Made.TIMELESS, 0, state)
                        .recordsAt(index)
                        .forEach(record -> log.append(new Partition(name + ".tables", 0), record));
            }
        }
        String last = save(config, old, name + "-last", 0L, 0);
        setup.delete(kafka.names().stream().filter(isDeleted).toList());
        setup.create(
                tables.stream().filter(table -> isDeleted.test(table.name())).toList(), JobCreation.durability(config));
        return last;
    }

    private static TableState firstTablesIn(String topic) {
        TableFold fold = new TableFold(List.of());
        try (BlockingLog log = new BlockingLog(kafka)) {
            log.readWhile(new Partition(topic, 0), 0, record -> !fold.accept(record.offset(), record.value()));
        }
        return fold.state();
    }

    @Test
    void anOfflineSavepointHasTablesAndLandmarks() throws IOException {
        Config config = config("down", "List").with(Map.of("param.shared", "yes"));
        new TopicSetup(kafka)
                .create(List.of(new Topic("down-rates", 1, Topic.Use.SOURCE)), JobCreation.durability(config));
        JobCreation.ensure(config, _ -> {});
        append("down-out");
        String url = dir.resolve("down-last").toString();

        OfflineSavepoint.write(new Cluster(config), url);

        SavepointManifest manifest = Savepoint.open(CheckpointStore.attach(url)).manifest();
        assertThat(requireNonNull(manifest.tables()).topicIds()).containsOnlyKeys("down-rates");
        assertThat(manifest.landmarks()).map(Sighting::partition).containsExactly(new Partition("down-out", 0));
        assertThat(restore(url, config, Map.of("store", dir.resolve("down-next").toString()))
                        .topics())
                .containsKey("down.tables.2");
    }

    @Test
    void aRestoreTakesANumberThatNobodyHasHadAndKeepsTheSchedule() throws IOException {
        Config config = config("numbered", "List");
        JobRecord old = JobCreation.ensure(config, _ -> {});
        SavepointSchedule schedule = new SavepointSchedule("/backups", 60_000, 2, TIME_MS);
        decide(
                "numbered.ledger",
                new ClusterRecord.SavepointsChanged(SavepointBook.EMPTY.scheduled(schedule)),
                new ClusterRecord.ResizeChanged(ResizeRun.of(3, Sizes.of(old.spec()), ResizeRun.State.FAILED, 0)));
        // One has been used, and a restore with other sizes has left the other.
        new TopicSetup(kafka)
                .create(
                        List.of(
                                new Topic("numbered.ledger.4", 4, Topic.Use.LEDGER),
                                new Topic("numbered.ledger.5", 1, Topic.Use.LEDGER)),
                        JobCreation.durability(config));
        append("numbered.ledger.4");
        Config next = config.with(Map.of("store", dir.resolve("numbered-next").toString()));

        JobRecord heir = restore(save(config, old, "numbered-last", 3L, 0), next, Map.of());

        assertThat(heir.spec().incarnation()).isEqualTo(6);
        try (KafkaLog log = openLog()) {
            assertThat(new StoredLedgers(log, heir.layout(JobCode.load(next), next))
                            .cluster()
                            .savepoints()
                            .schedule())
                    .isEqualTo(schedule);
        }
    }

    private static void decide(String ledger, ClusterRecord.Decision... decisions) {
        try (KafkaLog log = openLog()) {
            Appender appender = log.appender(new Partition(ledger, 0));
            LedgerCodec.append(appender, new ClusterRecord.Claim(1, "leader", 1));
            Stream.of(decisions)
                    .forEach(decision -> LedgerCodec.append(appender, new ClusterRecord.Decided(1, decision)));
            log.await("the ledger", CleanStop.PATIENCE, () -> appender.acknowledged() == appender.appended());
        }
    }

    private static KafkaLog openLog() {
        return KafkaLog.open(new KafkaConfig(brokers.bootstrap()).withFencing(Fencing.MARKER));
    }

    @Test
    void offsetsThatKafkaHasGivenToOtherRecordsAreRefused() throws IOException {
        Config config = config("regrown", "List");
        JobRecord old = JobCreation.ensure(config, _ -> {});
        append("regrown-in", "regrown-in");
        String last = save(config, old, "regrown-last", 0L, 1);
        CheckpointStore files = CheckpointStore.attach(last);
        SavepointManifest manifest = Savepoint.open(files).manifest();
        Sighting seen = manifest.landmarks().getFirst();
        assertThat(seen.landmark().offset()).isZero();
        Landmark lost = new Landmark(0, seen.landmark().leaderEpoch(), TIME_MS - 1, Landmark.UNKNOWN, true);
        Files.delete(Path.of(last, "savepoint", "manifest.json"));
        new SavepointWriter(files, old.id()).seal(manifest.with(List.of(new Sighting(seen.partition(), lost))));

        assertThatThrownBy(() -> restore(
                        last,
                        config,
                        Map.of("store", dir.resolve("regrown-next").toString())))
                .hasMessageContaining("regrown-in-0 has lost records");
    }

    @Test
    void aLifeThatARestoreHasShortenedGrowsAgainOnlyWithConsent() throws IOException {
        Config config = config("shortened", "List");
        Config next = config.with(Map.of("param.life", "PT1M"));
        JobRecord job = restore(load(config, "shortened-table", "a=1"), next, Map.of());
        JobCode code = JobCode.load(next);
        VersionStore versions = new VersionStore(job, code, code.graph(job.params()), job.store(), dir);
        Function<Duration, VersionStore.Draft> lengthenAfter = wait -> versions.draft(
                new UpgradesView(List.of(), 0, 0), null, Map.of(), Consent.NONE, TIME_MS + wait.toMillis());

        assertThatThrownBy(() -> lengthenAfter.apply(Duration.ofHours(23)))
                .hasMessageContaining("--revive visits/count");
        assertThat(lengthenAfter.apply(Duration.ofDays(1)).change().inWords()).isEmpty();
    }

    @Test
    void timersOfAFormerOnTimerKeepTheirTagsThroughAnyNumberOfRestores() throws IOException {
        Config config = config("muted", "List").with(Map.of("param.alarms", "ringing"));
        Config mute = config.with(Map.of("param.alarms", "mute"));
        JobRecord second = restore(load(config, "muted-table", "a=1"), mute, Map.of());
        assertThatThrownBy(() -> addTimeToLive(second, mute)).hasMessageContaining("may have any tag");

        String last = save(mute, second, "muted-second", 0L, 0);
        Config next = mute.with(Map.of("store", dir.resolve("muted-3").toString()));
        assertThatThrownBy(() -> restore(last, next, Map.of("param.alarms", "expiring")))
                .hasMessageContaining("may have any tag");
        JobRecord third = restore(last, next, Map.of());
        assertThatThrownBy(() -> addTimeToLive(third, mute)).hasMessageContaining("may have any tag");

        Map<String, String> store = Map.of("store", dir.resolve("muted-4").toString());
        JobRecord emptied = restore(save(next, third, "muted-third", 0L, 0), mute, store, "alarms");
        assertThat(addTimeToLive(emptied, mute).change().inWords()).isEmpty();
    }

    private static VersionStore.Draft addTimeToLive(JobRecord job, Config config) {
        JobCode code = JobCode.load(config);
        return new VersionStore(job, code, code.graph(job.params()), job.store(), dir)
                .draft(new UpgradesView(List.of(), 0, 0), null, Map.of("alarms", "expiring"), Consent.NONE, TIME_MS);
    }

    /// Makes it the savepoint of other code, for which a new job would be refused.
    private static void blameOn(Config config, String url) throws IOException {
        CheckpointStore store = CheckpointStore.attach(url);
        Savepoint savepoint = Savepoint.open(store);
        Files.delete(Path.of(url, "savepoint", "manifest.json"));
        String record = requireNonNull(savepoint.manifest().record())
                .toString()
                .replaceFirst("sha256:\\w+", JobCode.load(config).fingerprint())
                // A table's record names no store, and that of a job which seals a savepoint always does.
                .replace("\"store\":\"\"", "\"store\":\"%s\"".formatted(url));
        seal(config, JobRecord.decode(record.getBytes(UTF_8)), new SavepointWriter(store, "table"), savepoint.job());
    }

    private static String save(Config config, JobRecord job, String name, @Nullable Long ledgerEnd, long offset)
            throws IOException {
        return save(config, job, name, ledgerEnd, offset, List.of());
    }

    private static String save(
            Config config, JobRecord job, String name, @Nullable Long ledgerEnd, long offset, List<JobVersion> pending)
            throws IOException {
        String url = dir.resolve(name).toString();
        SavepointWriter writer = new SavepointWriter(CheckpointStore.open(url), job.id());
        writer.claim();
        Layout layout = job.layout(JobCode.load(config), config);
        JobVersion first = JobVersion.newestOf(List.of());
        List<LanePlace> places = new ArrayList<>(Collections.nCopies(job.spec().lanes(), new LanePlace(0, 0, first)));
        places.set(0, new LanePlace(offset, offset, first));
        List<SavedStage> stages = new ArrayList<>();
        for (Stage stage : layout.stages()) {
            Share empty =
                    new ShareWriter(CheckpointStore.attach(url), "empty" + stage.index(), stage.index(), 0).finish();
            Map<Integer, Long> bridged = layout.hasSourceTime(stage) ? Map.of(0, offset) : null;
            if (stage.kind() != Stage.Kind.BRIDGE) {
                stages.add(SavedStage.of(layout, stage, places.subList(0, stage.lanes()), bridged, List.of(empty)));
            }
        }
        seal(
                config,
                job,
                writer,
                new SavedJob(
                        job.name(),
                        Math.max(TIME_MS, job.spec().startMs() + 2),
                        ledgerEnd != null,
                        JobVersion.FIRST,
                        pending,
                        stages,
                        ledgerEnd));
        return url;
    }

    private static void seal(Config config, JobRecord job, SavepointWriter writer, SavedJob saved) throws IOException {
        JobCode code = JobCode.load(config);
        Layout layout = new Layout(code.graph(job.params()), job.spec());
        try (KafkaLog log = openLog()) {
            LandmarkSurvey survey = new LandmarkSurvey(log, layout, saved, List.of(), 0);
            log.await("landmarks", CleanStop.PATIENCE, () -> survey.advance() != null);
            SavepointSeal seal = new SavepointSeal(
                    kafka, layout, new VersionStore(job, code, layout.graph(), job.store(), dir), List.of(), null);
            List<Sighting> landmarks = requireNonNull(survey.advance()).landmarks();
            long timeMs = saved.timeMs();
            if (saved.wasOffline()) {
                seal.putOffline(writer, saved, landmarks, new OfflineTables.Times(timeMs, timeMs, timeMs, timeMs));
            } else {
                seal.put(writer, saved, landmarks);
            }
        }
    }

    private static void append(String... topics) {
        try (BlockingLog log = new BlockingLog(kafka)) {
            for (String topic : topics) {
                log.append(new Partition(topic, 0), new byte[1]);
            }
        }
    }

    private static String load(Config config, String name, String... rows) throws IOException {
        String url = dir.resolve(name).toString();
        new TableSavepoint(config, "Visits$Load", List.of(rows), url).write(TIME_MS);
        return url;
    }

    private static JobRecord restore(String url, Config config, Map<String, String> settings, String... dropped) {

        try (JobRestore restore = JobRestore.open(
                new RestoreRequest(url, 0, 1, dir, Consent.NONE, Set.of(dropped), Set.of(), Allowances.NONE, false))) {
            return restore.ensure(config.with(settings), _ -> {}).orElseThrow();
        }
    }

    /// A count is the end of its cell.
    private static Map<String, Long> counts(String url) throws IOException {
        Map<String, Long> counts = new HashMap<>();
        read(url, item -> {
            if (item instanceof Item.Value value && value.state().equals("count")) {
                counts.put(
                        keyOf(item),
                        ByteBuffer.wrap(value.value().toArray())
                                .getLong(value.value().length() - Long.BYTES));
            }
        });
        return counts;
    }

    private static String keyOf(Item item) {
        return new String(item.key().toArray(), UTF_8).replaceAll("all|\\W", "");
    }

    private static void read(String url, Item.Sink sink) throws IOException {
        Savepoint savepoint = Savepoint.open(CheckpointStore.attach(url));
        for (Share share : savepoint.job().shares()) {
            savepoint.read(share, sink);
        }
    }

    private static Config config(String name, String keyType) throws IOException {
        Path classes = dir.resolve(name + keyType);
        Files.writeString(
                Files.createDirectories(classes.resolve("META-INF/services")).resolve("dev.tidewater.api.Job"),
                "Visits");
        Path source = Files.writeString(
                classes.resolve("Visits.java"),
                SOURCE.replace("NAME", name)
                        .replace("KEY_TYPE", keyType)
                        .replace("KEY_CLASS", keyType.equals("List") ? "ArrayList" : keyType));
        run("javac", "-cp", System.getProperty("java.class.path"), source.toString());
        run("jar", "cf", classes + ".jar", "-C", classes.toString(), ".");
        return Config.empty()
                .with(Map.of(
                        "job",
                        classes + ".jar",
                        "kafka",
                        brokers.bootstrap(),
                        "store",
                        dir.resolve(name + "-store").toString(),
                        "lanes",
                        "2",
                        "bins",
                        "6"));
    }

    private static void run(String tool, String... arguments) {
        assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, arguments))
                .isZero();
    }
}
