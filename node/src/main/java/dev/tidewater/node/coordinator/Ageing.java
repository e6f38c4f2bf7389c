package dev.tidewater.node.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.tidewater.core.coordinator.retention.RecordAges;
import dev.tidewater.core.coordinator.retention.Round;
import dev.tidewater.core.log.Partition;
import dev.tidewater.kafka.TopicTrimmer;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.job.PackedJson;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps a job's [RecordAges] up to date, in the store, so that the next leader goes on from there. Whatever the store
/// holds is a lower bound, so an old or lost file only keeps records for longer.
final class Ageing {
    private static final Logger LOG = LoggerFactory.getLogger(Ageing.class);
    private static final String FOLDER = "retention";
    /// It ends in the format's version.
    private static final String FILE = "ages.1";

    private final CheckpointStore store;
    private final Topics topics;
    private final boolean isOlderJob;
    private RecordAges ages = new RecordAges(0, Map.of());
    private @Nullable Round last;

    /// @param isOlderJob whether the job has run under a release that took no notes
    Ageing(CheckpointStore store, Topics topics, boolean isOlderJob) {
        this.store = store;
        this.topics = topics;
        this.isOlderJob = isOlderJob;
    }

    /// Returns the offsets before which all records have passed their topic's retention.
    Map<Partition, Long> advance(Map<String, Duration> retentions, Supplier<Round> now) throws IOException {
        // The ends come first, since a note must not be older than the records before it.
        Map<String, List<Long>> ends = retentions.keySet().stream().collect(toMap(topic -> topic, topics::endOffsets));
        Round round = now.get();
        ages = last != null && round.continues(last)
                ? ages.olderBy(round.provenSinceMs(last))
                : load(round, retentions);
        last = round;
        Map<Partition, Long> expiredBefore = new HashMap<>();
        retentions.forEach((topic, retention) -> {
            ages = ages.withEnds(topic, requireNonNull(ends.get(topic)), retention);
            expiredBefore.putAll(ages.expiredBefore(topic, retention));
        });
        PackedJson.put(store, FOLDER, FILE, ages);
        return expiredBefore;
    }

    private RecordAges load(Round round, Map<String, Duration> retentions) throws IOException {
        Optional<RecordAges> stored = PackedJson.find(store, FOLDER, FILE, RecordAges.class);
        Map<String, List<RecordAges.Note>> notes = new TreeMap<>();
        if (stored.isEmpty() && isOlderJob) {
            LOG.info("The records from before this release are aged by their timestamps");
            retentions.forEach((topic, retention) ->
                    notes.put(topic, byTimestamps(topic, retention, round.at().wallMs())));
        }
        return stored.filter(found -> found.acceptances() == round.acceptances())
                .orElse(new RecordAges(round.acceptances(), notes));
    }

    /// Without these, an upgraded job's topics would grow to twice their size. They are never so old that a record
    /// expires at once.
    private List<RecordAges.Note> byTimestamps(String topic, Duration retention, long presentMs) {
        List<RecordAges.Note> notes = new ArrayList<>();
        for (int step = RecordAges.NOTES - 1; step > 0; step--) {
            long ageMs = retention.toMillis() / RecordAges.NOTES * step;
            notes.add(new RecordAges.Note(
                    ageMs, new TopicTrimmer(topics).firstFrom(topic, Math.max(0, presentMs - ageMs))));
        }
        return notes;
    }
}
