package dev.tidewater.node.job;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Json;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Migration;
import dev.tidewater.core.model.Resizing;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Wiring;
import dev.tidewater.kafka.Durability;
import dev.tidewater.kafka.Fencing;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.TopicIdentity;
import dev.tidewater.kafka.Topics;
import dev.tidewater.kafka.WriteOnceRecord;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.config.Values;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/// All that is settled when a job is created: the first record of the topic `NAME.job`. Replay gives the same output
/// only with the same code and parameters, so a node takes those from here, whatever its settings say.
///
/// @param id tells this job from any other of the same name
/// @param fingerprint see [JobCode]
/// @param conversion null unless its state comes from a job of Tidewater 0.1.0, which has been migrated
/// @param sinkRetentionsMs the `retention.ms` that each sink had when the leader took its trimming over
/// @param zoneRules see [ZoneRulesVersion]; null until a worker has recorded its own
/// @param wiring null unless an upgrade has added a sink or a stage
/// @param successor null unless a resize is under way
/// @param undone the highest incarnation from which the job has gone back to an earlier one, or 0
public record JobRecord(
        int version,
        String id,
        String name,
        String fingerprint,
        Map<String, String> params,
        JobSpec spec,
        Durability durability,
        Fencing fencing,
        Map<String, TopicIdentity> topics,
        String store,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Conversion conversion,
        Map<String, Long> sinkRetentionsMs,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String zoneRules,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Wiring wiring,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Incarnation successor,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int undone) {
    static final int VERSION = Formats.NEWEST;

    private record Versioned(int version) {}

    public JobRecord {
        sinkRetentionsMs = Objects.requireNonNullElse(sinkRetentionsMs, Map.of());
    }

    /// For a new job.
    public JobRecord(
            int version,
            String id,
            String name,
            String fingerprint,
            Map<String, String> params,
            JobSpec spec,
            Durability durability,
            Fencing fencing,
            Map<String, TopicIdentity> topics,
            String store,
            @Nullable Conversion conversion,
            Map<String, Long> sinkRetentionsMs,
            @Nullable String zoneRules,
            @Nullable Wiring wiring,
            @Nullable Incarnation successor) {
        this(
                version,
                id,
                name,
                fingerprint,
                params,
                spec,
                durability,
                fencing,
                topics,
                store,
                conversion,
                sinkRetentionsMs,
                zoneRules,
                wiring,
                successor,
                0);
    }

    /// What a resize changes.
    public record Incarnation(JobSpec spec, Map<String, TopicIdentity> topics) {}

    public static Optional<JobRecord> read(Topics topics, String name) {
        return new Amendments(slot(topics, name)).read();
    }

    /// Changes the stored record, and returns it as it is then. See [Amendments].
    ///
    /// @param change is given the newest record, until it leaves that as it is
    public JobRecord amend(Topics topics, UnaryOperator<JobRecord> change) {
        return new Amendments(slot(topics, name)).apply(change);
    }

    /// The last that Kafka has of this job, which another may have replaced since.
    Optional<JobRecord> lastIn(Topics topics) {
        return new Amendments(slot(topics, name)).lastOf(id);
    }

    /// Only the first migration counts.
    JobRecord migrated(Migration migration, @Nullable Conversion converted, String code) {
        if (spec.migration() != null) {
            return this;
        }
        return changed(copy -> {
            copy.version = VERSION;
            copy.fingerprint = code;
            copy.spec = spec.after(migration);
            copy.conversion = converted;
        });
    }

    public JobRecord withSinkRetention(String sink, Duration retention) {
        Map<String, Long> all = new TreeMap<>(sinkRetentionsMs);
        all.put(sink, retention.toMillis());
        return changed(copy -> copy.sinkRetentionsMs = all);
    }

    JobRecord withZoneRules(String rules) {
        return changed(copy -> copy.zoneRules = rules);
    }

    JobRecord rewired(Wiring extended, Map<String, TopicIdentity> all) {
        return changed(copy -> {
            copy.topics = all;
            copy.wiring = extended;
        });
    }

    JobRecord with(Incarnation own, @Nullable Incarnation next) {
        return changed(copy -> {
            copy.spec = own.spec;
            copy.topics = own.topics;
            copy.successor = next;
        });
    }

    JobRecord backAt(Incarnation former, int through) {
        return changed(copy -> {
            copy.spec = former.spec;
            copy.topics = former.topics;
            copy.successor = null;
            copy.undone = through;
        });
    }

    JobRecord withSuccessor(@Nullable Incarnation next) {
        return with(new Incarnation(spec, topics), next);
    }

    /// The record as the successor goes by it.
    public Optional<JobRecord> ofSuccessor() {
        return Optional.ofNullable(successor).map(next -> with(next, null));
    }

    /// Whether it is of the same layout as an earlier record, with topics that were made again since.
    public boolean remakes(JobRecord earlier) {
        return suffix().equals(earlier.suffix())
                && earlier.topics.entrySet().stream()
                        .anyMatch(was -> !Objects.equals(
                                was.getValue().id(),
                                topics.getOrDefault(was.getKey(), was.getValue())
                                        .id()));
    }

    /// Tells apart what two layouts of one job keep side by side. It is empty until the job is resized.
    public String suffix() {
        return suffixOf(spec.incarnation());
    }

    /// The same for any of its layouts.
    public String suffixOf(int incarnation) {
        return incarnation == firstIncarnation() ? "" : "." + incarnation;
    }

    /// The one before any resize.
    public int firstIncarnation() {
        Resizing resizing = spec.resizing();
        return resizing == null ? spec.incarnation() : resizing.firstIncarnation();
    }

    /// The job's first version, with the sinks and stages that upgrades have added.
    public Graph wired(Graph first) {
        return wiring == null ? first : first.within(wiring);
    }

    /// Returns the record that counts, which is this one unless another came first.
    JobRecord propose(Topics kafka) {
        return decode(slot(kafka, name).propose(Json.write(this)));
    }

    private static WriteOnceRecord slot(Topics topics, String name) {
        return new WriteOnceRecord(topics, topicOf(name));
    }

    public static String topicOf(String name) {
        return name + ".job";
    }

    static JobRecord decode(byte[] json) {
        int version = Json.read(json, Versioned.class).version();
        if (version < 1 || version > VERSION) {
            throw new UserError("The job's record has format %d, and this Tidewater reads up to %d. Use a newer one."
                    .formatted(version, VERSION));
        }
        return Json.read(json, JobRecord.class);
    }

    /// The connection, with the job's way of fencing and its topics.
    public KafkaConfig bind(KafkaConfig connection, Layout layout) {
        return connection
                .withFencing(fencing)
                .withTopics(topics)
                .withGrowing(layout.growingTopics())
                .withCompactable(layout.compactableTopics());
    }

    /// The URL by which a node with these settings reaches the store.
    public String store(Config config) {
        return config.find(Setting.STORE_ROUTE).map(config::locate).orElse(store);
    }

    /// The job's stages, once the code and the settings are found to agree with the record.
    public Layout layout(JobCode code, Config config) {
        return layoutUnless(differences(code, config), code);
    }

    /// The same with the job's [FirstCode], for settings that may name a later version's jar and parameters.
    public Layout firstLayout(JobCode first, Config config) {
        return layoutUnless(differencesInSetUp(config), first);
    }

    private Layout layoutUnless(List<String> differences, JobCode code) {
        if (!differences.isEmpty()) {
            throw new UserError(
                    ("The job '%s' was created otherwise: %s. Its state and output rest on how it was created,"
                                    + " so go back to that. `tidewater upgrade` or `apply` changes its code and parameters, and `resize` its lanes and bins.")
                            .formatted(name, String.join("; ", differences)));
        }
        return new Layout(wired(code.graph(params)), spec);
    }

    List<String> differences(JobCode code, Config config) {
        List<String> found = new ArrayList<>();
        if (!code.fingerprint().equals(fingerprint)) {
            found.add("its code was %s, and is now %s".formatted(fingerprint, code.fingerprint()));
        }
        config.under(Setting.PARAM_PREFIX).forEach((param, value) -> {
            if (!value.equals(params.get(param))) {
                found.add("its parameter %s was %s, and is now %s"
                        .formatted(param, params.getOrDefault(param, "not given"), value));
            }
        });
        found.addAll(differencesInSetUp(config));
        return found;
    }

    private List<String> differencesInSetUp(Config config) {
        List<String> found = new ArrayList<>();
        BiConsumer<Setting<?>, Object> compare = (setting, recorded) -> config.find(setting)
                .filter(given -> !given.equals(recorded))
                .ifPresent(_ -> found.add("%s was %s, and is now %s"
                        .formatted(
                                setting.name(),
                                recorded instanceof Enum<?> constant ? Values.word(constant) : recorded,
                                config.text(setting))));
        if (spec.resizing() == null) {
            compare.accept(Setting.LANES, spec.lanes());
            compare.accept(Setting.BINS, spec.bins());
            compare.accept(Setting.EXCHANGE_LANES, spec.exchangeLanes());
            compare.accept(Setting.EXCHANGE_BINS, spec.exchangeBins());
        }
        compare.accept(Setting.DURABILITY, durability);
        compare.accept(Setting.FENCING, fencing);
        if (config.find(Setting.STORE).isPresent()
                && config.find(Setting.STORE_ROUTE).isEmpty()
                && !config.store().equals(store)) {
            found.add("its store was %s, and is now %s (set store-route if that is the same store)"
                    .formatted(store, config.store()));
        }
        return found;
    }

    private JobRecord changed(Consumer<Copy> change) {
        Copy copy = new Copy();
        change.accept(copy);
        return new JobRecord(
                copy.version,
                copy.id,
                copy.name,
                copy.fingerprint,
                copy.params,
                copy.spec,
                copy.durability,
                copy.fencing,
                copy.topics,
                copy.store,
                copy.conversion,
                copy.sinkRetentionsMs,
                copy.zoneRules,
                copy.wiring,
                copy.successor,
                copy.undone);
    }

    private final class Copy {
        int version = version();
        String id = id();
        String name = name();
        String fingerprint = fingerprint();
        Map<String, String> params = params();
        JobSpec spec = spec();
        Durability durability = durability();
        Fencing fencing = fencing();
        Map<String, TopicIdentity> topics = topics();
        String store = store();

        @Nullable
        Conversion conversion = conversion();

        Map<String, Long> sinkRetentionsMs = sinkRetentionsMs();

        @Nullable
        String zoneRules = zoneRules();

        @Nullable
        Wiring wiring = wiring();

        @Nullable
        Incarnation successor = successor();

        int undone = undone();
    }
}
