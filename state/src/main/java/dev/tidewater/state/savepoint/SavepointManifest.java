package dev.tidewater.state.savepoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.JsonNode;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.model.Json;
import dev.tidewater.core.model.SavepointSchedule;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.state.format.Checksums;
import dev.tidewater.state.store.CheckpointStore;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// What makes a savepoint whole. It vouches for each share's index, and those vouch for the data files.
///
/// @param record the job's record, or null if no job wrote the savepoint
/// @param jar the name among `code` of the jar that the job was created with, or null if it had none
/// @param code the SHA-256 of each jar and recipe that the job's versions need, and of the shared tables and schemas
/// @param tables null unless the job has shared tables
/// @param landmarks what the partitions of the input, and of a stopped job's sinks, have to hold
/// @param schedule the job's, if it had one
/// @param schemas the name among `code` of the job's schemas, or null if it has none
public record SavepointManifest(
        int format,
        SavedJob job,
        @Nullable JsonNode record,
        @Nullable String jar,
        List<String> code,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Tables tables,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Sighting> landmarks,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SavepointSchedule schedule,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String schemas) {
    public static final int FORMAT = 1;

    /// The same as in a job's store, so versions can be loaded from a savepoint as from there.
    static final String CODE_FOLDER = "versions";

    /// Has the erasures that a restore carries out again. Most come after the manifest, which does not list them.
    public static final String ERASURES_FOLDER = "erasures";
    static final String FOLDER = "savepoint";
    static final String NAME = "manifest.json";
    /// A deposed leader's last write may replace a later savepoint's manifest, so each has a copy under its SHA-256.
    /// The later savepoint has deleted the earlier one's shares, which tells the two apart.
    static final String COPY_PREFIX = "copy-";

    private record Versioned(int format) {}

    /// The shared tables' name among `code`, and Kafka's id for each of their topics.
    ///
    /// @param delaysMs each table's delay, which release 0.5.0 did not record
    public record Tables(
            String file,
            Map<String, String> topicIds,
            @Nullable Map<String, Long> delaysMs) {}

    public SavepointManifest(
            int format, SavedJob job, @Nullable JsonNode record, @Nullable String jar, List<String> code) {
        this(format, job, record, jar, code, null, List.of(), null, null);
    }

    public SavepointManifest with(Tables shared) {
        List<String> files =
                Stream.concat(code.stream(), Stream.of(shared.file())).toList();
        return new SavepointManifest(format, job, record, jar, files, shared, landmarks, schedule, schemas);
    }

    public SavepointManifest withSchemas(String file) {
        List<String> files = Stream.concat(code.stream(), Stream.of(file)).toList();
        return new SavepointManifest(format, job, record, jar, files, tables, landmarks, schedule, file);
    }

    public SavepointManifest with(List<Sighting> seen) {
        return new SavepointManifest(format, job, record, jar, code, tables, seen, schedule, schemas);
    }

    public SavepointManifest scheduled(@Nullable SavepointSchedule own) {
        return new SavepointManifest(format, job, record, jar, code, tables, landmarks, own, schemas);
    }

    /// A line of JSON, and a line with its checksum.
    byte[] encode() {
        byte[] json = Json.write(this);
        return (new String(json, UTF_8) + trailerOf(json)).getBytes(UTF_8);
    }

    private static String trailerOf(byte[] json) {
        return "\n" + Checksums.of(json) + "\n";
    }

    /// Returns null if the bytes are damaged.
    static @Nullable SavepointManifest decode(byte[] bytes, CheckpointStore store) {
        String text = new String(bytes, UTF_8);
        int end = Math.max(text.indexOf('\n'), 0);
        byte[] json = text.substring(0, end).getBytes(UTF_8);
        if (end == 0 || !text.substring(end).equals(trailerOf(json))) {
            return null;
        }
        int format = Json.read(json, Versioned.class).format();
        if (format != FORMAT) {
            throw new SavepointException(
                    "The savepoint at %s has format %d. Use a newer Tidewater.".formatted(store, format));
        }
        return Json.read(json, SavepointManifest.class);
    }
}
