package dev.tidewater.node.job;

import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.schema.SchemaFact;
import dev.tidewater.internal.graph.Bridging;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.JobEnvironment;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.kafka.Durability;
import dev.tidewater.kafka.FenceSelfTest;
import dev.tidewater.kafka.Fencing;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.SourceLimits;
import dev.tidewater.kafka.StartSearch;
import dev.tidewater.kafka.TopicIdentity;
import dev.tidewater.kafka.TopicSetup;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.Token;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.config.Values;
import dev.tidewater.node.schema.SinkSchemas;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Creates a job in Kafka. The record comes last, so a creation that was cut short is simply run again.
public final class JobCreation {
    private static final int LANES_PER_EXCHANGE_LANE = 8;
    private static final int MOST_EXCHANGE_LANES = 32;
    /// For a job with fewer bins than the default. A stall of the disk then blocks few of them. See
    /// `journal/strands.md`.
    private static final int STRANDS = 4096;

    private static final int FEWEST_UNDIVIDED_BINS = 1024;

    private static final int BINS_PER_EXCHANGE_BIN = 16;

    private JobCreation() {}

    /// Refuses settings from which no job can be made, without Kafka. A Kafka that is already there may hold the job
    /// in the first format, whose code need not pass as a new job's.
    public static void check(Config config) {
        Trial code = new Trial(JobCode.load(config));
        Map<String, String> params = config.under(Setting.PARAM_PREFIX);
        try {
            code.ofNewJob().graph(params);
        } catch (UserError e) {
            if (config.find(Setting.KAFKA).isEmpty()
                    || config.find(Setting.BROKER_QUORUM).isPresent()) {
                throw e;
            }
            code.hosted(new Hosting(JobEnvironment.FIXED, true), Rules.FIRST).graph(params);
        }
        spec(config, Map.of());
        config.store();
    }

    /// Creates the job unless it exists. Either way it checks the settings and the topics, and tests the fence.
    public static JobRecord ensure(Config config, Consumer<String> progress) {
        Trial code = new Trial(JobCode.load(config));
        String name = code.name();
        JobRecord job;
        try (Topics topics = Topics.open(config.kafka())) {
            awaitBrokers(config, topics, progress);
            Optional<JobRecord> existing = JobRecord.read(topics, name);
            if (existing.isEmpty()) {
                JobCode hosted = code.ofNewJob();
                job = draft(config, hosted, topics, progress).propose(topics);
                Layout layout = job.layout(hosted, config);
                StoreClaim.claim(job.store(config), job.id());
                TopicClaims.mark(topics, layout, job.fencing());
                return job;
            }
            job = RestoredRecord.regain(existing.get(), config, topics);
        }
        JobCode hosted = code.hosted(job);
        Layout layout = job.layout(hosted, config);
        MigrationGate.check(job, hosted, layout, config);
        progress.accept("Checking the topics and the fence");
        KafkaConfig kafka = job.bind(config.kafka(), layout);
        try (Topics topics = Topics.open(kafka)) {
            JobResize.addPartitions(layout, topics);
            new TopicSetup(topics).check(layout, job.durability());
            SourceLimits.raise(topics, layout);
            if (hasRun(topics, layout)) {
                StoreClaim.demand(job.store(config), job.id());
            }
        } catch (LogGapException e) {
            throw new UserError(
                    "The job cannot go on, because " + e.getMessage()
                            + ". See 'A topic has been changed' in docs/troubleshooting.md.",
                    e);
        }
        FenceSelfTest.run(kafka, name);
        StoreClaim.claim(job.store(config), job.id());
        return job;
    }

    private static JobRecord draft(Config config, JobCode code, Topics topics, Consumer<String> progress) {
        Map<String, String> params = config.under(Setting.PARAM_PREFIX);
        Graph graph = code.graphOfNewJob(params);
        TableTopics.prepare(graph, null, topics, config);
        String store = config.store();
        Layout layout = new Layout(graph, spec(config, bridgedStarts(graph, topics, Set.of())));
        BinRunner.check(layout);
        BridgeChoices.demand(graph, topics);
        String ledger = layout.clusterLedger().topic();
        if (topics.exists(ledger) && hasRun(topics, layout)) {
            throw new UserError(
                    ("The topic %s is in use, but the record in %s.job is missing. Try again; if that topic was"
                                    + " deleted, delete the job's other topics too, or use another name.")
                            .formatted(ledger, graph.name()));
        }
        List<String> othersTopics = TopicClaims.checkFree(topics, layout, List.of());
        StoreClaim.checkFree(store);
        RestoreParts.demandNone(store);
        List<SchemaFact> schemas = SinkSchemas.ofNewJob(config, graph, List.of());

        Fencing fencing = testFence(config, graph.name(), progress);
        Map<String, TopicIdentity> created = createTopics(config, layout, List.of(), topics, progress);
        JobRecord job = new JobRecord(
                JobRecord.VERSION,
                UUID.randomUUID().toString(),
                graph.name(),
                code.fingerprint(),
                params,
                layout.spec()
                        .withOthersTopics(othersTopics)
                        .loading(loadedEnds(graph, topics))
                        .withHistoryEnds(endsOf(layout.spec().startOffsets().keySet(), topics)),
                durability(config),
                fencing,
                created,
                store,
                null,
                Map.of(),
                null,
                null,
                null);
        SinkSchemas.begin(topics, job, store, schemas);
        return job;
    }

    static void awaitBrokers(Config config, Topics topics, Consumer<String> progress) {
        progress.accept("Waiting for Kafka at " + config.text(Setting.KAFKA));
        new TopicSetup(topics)
                .awaitBrokers(config.find(Setting.BROKER_QUORUM).map(List::size).orElse(1));
    }

    static Fencing testFence(Config config, String job, Consumer<String> progress) {
        progress.accept("Testing the fence");
        Optional<Fencing> asked = config.find(Setting.FENCING);
        asked.ifPresent(way -> FenceSelfTest.run(config.kafka().withFencing(way), job));
        return asked.orElseGet(() -> FenceSelfTest.choose(config.kafka(), job));
    }

    static Durability durability(Config config) {
        return config.find(Setting.DURABILITY).orElse(Durability.SYNCED);
    }

    static Map<String, TopicIdentity> createTopics(
            Config config, Layout layout, List<Topic> taken, Topics topics, Consumer<String> progress) {
        progress.accept("Creating the topics of %s: %s, %s"
                .formatted(layout.graph().name(), layout.spec(), Values.word(durability(config))));
        Map<String, TopicIdentity> created = new TopicSetup(topics).create(layout, durability(config));
        SourceLimits.raise(topics, layout);
        TopicClaims.label(topics, layout, layout.topics(), taken);
        return created;
    }

    private static boolean hasRun(Topics topics, Layout layout) {
        return topics.endOffsets(layout.clusterLedger().topic()).stream().anyMatch(end -> end > 0);
    }

    /// @param continued the topics in which a restored job goes on, whatever it declares
    static Map<String, List<Long>> bridgedStarts(Graph graph, Topics topics, Set<String> continued) {
        Map<String, List<Long>> starts = new TreeMap<>();
        for (Node node : graph.nodes()) {
            if (node instanceof Node.Source source && source.bridgedTopic() != null) {
                try {
                    starts.put(
                            source.bridgedTopic(),
                            startsOf(
                                    graph.name(),
                                    source.bridgedTopic(),
                                    continued.contains(source.bridgedTopic())
                                            ? null
                                            : source.bridging().start(),
                                    topics));
                } catch (LogGapException e) {
                    throw new UserError(
                            "The job reads an existing topic, but " + e.getMessage() + ". Create it first.", e);
                }
            }
        }
        return starts;
    }

    private static List<Long> startsOf(String job, String topic, Bridging.@Nullable Start start, Topics topics) {
        List<Long> oldest = topics.startOffsets(topic);
        return switch (start) {
            case null -> oldest;
            case Bridging.Start.AtEnd _ -> StartSearch.stableEnds(topics, topic);
            case Bridging.Start.AtGroup(String group) -> GroupStart.of(topics, topic, group);
            case Bridging.Start.AtTime(Instant time) ->
                time.isBefore(Instant.EPOCH) ? oldest : firstFrom(job, topic, time, topics);
        };
    }

    private static List<Long> firstFrom(String job, String topic, Instant start, Topics topics) {
        if (start.isAfter(Instant.ofEpochMilli(CommandClock.ask(topics, job).earliestMs()))) {
            throw new UserError(
                    "The bridge of %s is to start at %s, which has yet to come. Create the job then, or use flow.startAtEnd."
                            .formatted(topic, start));
        }
        try {
            return StartSearch.firstFrom(topics, topic, start.toEpochMilli());
        } catch (LogGapException e) {
            throw new UserError(
                    "The start of the bridge of %s cannot be found: %s.".formatted(topic, e.getMessage()), e);
        }
    }

    static Map<String, List<Long>> endsOf(Collection<String> names, Topics topics) {
        Map<String, List<Long>> ends = new TreeMap<>();
        names.forEach(name -> ends.put(name, topics.endOffsets(name)));
        return ends;
    }

    /// See [JobSpec#loadedBefore].
    static Map<String, List<Long>> loadedEnds(Graph graph, Topics topics) {
        Map<String, List<Long>> ends = new TreeMap<>();
        for (Node node : graph.nodes()) {
            if (node instanceof Node.Source source
                    && source.bridgedTopic() != null
                    && source.bridging().loadsFirst()) {
                ends.put(source.bridgedTopic(), topics.endOffsets(source.bridgedTopic()));
            }
        }
        return ends;
    }

    /// Every writer sends to every exchange lane, and Kafka's cost follows requests, so those lanes are few.
    static JobSpec spec(Config config, Map<String, List<Long>> starts) {
        int lanes = config.get(Setting.LANES);
        int bins = config.get(Setting.BINS);
        int exchangeLanes = config.find(Setting.EXCHANGE_LANES)
                .orElse(Math.clamp(lanes / LANES_PER_EXCHANGE_LANE, 1, MOST_EXCHANGE_LANES));
        int exchangeBins =
                config.find(Setting.EXCHANGE_BINS).orElse(Math.max(exchangeLanes, bins / BINS_PER_EXCHANGE_BIN));
        try {
            return new JobSpec(
                            lanes,
                            bins,
                            exchangeLanes,
                            exchangeBins,
                            Token.random().reveal(),
                            starts)
                    .withStrands(bins < FEWEST_UNDIVIDED_BINS ? STRANDS : 0);
        } catch (IllegalArgumentException e) {
            throw new UserError(String.valueOf(e.getMessage()), e);
        }
    }
}
