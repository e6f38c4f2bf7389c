package dev.tidewater.node.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.Json;
import dev.tidewater.kafka.WriteOnceRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
/// Changes to a [JobRecord]. Each is a later record of the job's topic, which holds the whole changed record and the
/// next number. Of several with one number only the first counts, so no change overwrites one that it has not seen.
///
/// A node heeds those of a resize, and others only at its start. Releases before 0.5.0 see no amendment.

final class Amendments {
    private static final String START = "{\"amendment\":";

    private record Numbered(int amendment, JobRecord job) {}

    private record Stored(int amendment, JsonNode job) {}

    private final WriteOnceRecord topic;

    Amendments(WriteOnceRecord topic) {
        this.topic = topic;
    }

    /// The record with all amendments, if the job exists.
    Optional<JobRecord> read() {
        Optional<JobRecord> seen = newest(topic.readAll(Log::endOffset)).map(Numbered::job);
        // An old job's results rest on its migration, so a stale broker must not hide that.
        return seen.map(job -> job.spec().format() < Formats.FOURTH ? proven().job() : job);
    }

    JobRecord apply(UnaryOperator<JobRecord> change) {
        Numbered before = proven();
        while (true) {
            JobRecord wanted = change.apply(before.job());
            if (wanted.equals(before.job())) {
                return wanted;
            }
            topic.append(Json.write(new Numbered(before.amendment() + 1, wanted)));
            before = proven();
        }
    }

    /// The last record of the job with this id, which another may have replaced since.
    Optional<JobRecord> lastOf(String id) {
        return chainIn(topic.readAll(Log::provenEnd)).reversed().stream()
                .map(Numbered::job)
                .filter(job -> job.id().equals(id))
                .findFirst();
    }

    private Numbered proven() {
        return newest(topic.readAll(Log::provenEnd)).orElseThrow();
    }

    private static Optional<Numbered> newest(List<byte[]> records) {
        return chainIn(records).reversed().stream().findFirst();
    }

    /// Those that count, oldest first.
    private static List<Numbered> chainIn(List<byte[]> records) {
        if (records.isEmpty()) {
            return List.of();
        }
        List<Numbered> chain = new ArrayList<>(List.of(new Numbered(0, JobRecord.decode(records.getFirst()))));
        for (byte[] record : records) {
            // Others are the proposals of creations that came second.
            if (new String(record, UTF_8).startsWith(START)) {
                Stored stored = Json.read(record, Stored.class);
                if (stored.amendment() == chain.size()) {
                    chain.add(new Numbered(stored.amendment(), JobRecord.decode(Json.write(stored.job()))));
                }
            }
        }
        return chain;
    }
}
