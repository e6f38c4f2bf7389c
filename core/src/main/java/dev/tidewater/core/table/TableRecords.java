package dev.tidewater.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.SharedTable;
import dev.tidewater.core.bridge.Leftovers;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Topic;
import dev.tidewater.internal.table.TableDraft;
import org.jspecify.annotations.Nullable;

/// Turns the records of a table's topic into changes.
final class TableRecords {
    /// How large a table may be between two versions, since later records may delete rows again.
    static final long MOST_DRAFT_BYTES = SharedTable.MAX_BYTES * 3L / 2;

    private static final String DOUBTFUL_COPY =
            "it is a copy that another job made, perhaps of a record that has counted";
    private static final byte[] TOO_LARGE_HEADER = Topic.TOO_LARGE_HEADER.getBytes(UTF_8);

    /// A record that has changed nothing.
    record Refusal(Partition partition, long offset, String reason) {
        /// Whether the table may be wrong without it. A record with no key stands for no row.
        boolean leavesTableIncomplete() {
            return isForRoom() || reason.equals(TableDraft.TOO_LARGE) || reason.equals(DOUBTFUL_COPY);
        }

        boolean isForRoom() {
            return reason.equals(TableDraft.FULL);
        }

        String text() {
            return "offset %d of %s was refused, since %s".formatted(offset, partition, reason);
        }
    }

    private TableRecords() {}

    /// Leaves out what another job has added to its source, as a bridge does.
    ///
    /// @param partitions how many the topic has
    static @Nullable Refusal put(TableDraft draft, LogRecord record, Partition partition, int partitions) {
        String reason = switch (Leftovers.kindOf(record, partition, partitions)) {
            case EVENT -> put(draft, record);
            case CONTROL, FORWARD -> null;
            case BRIDGES_COPY, EITHER_COPY -> DOUBTFUL_COPY;
        };
        return reason == null ? null : new Refusal(partition, record.offset(), reason);
    }

    private static @Nullable String put(TableDraft draft, LogRecord record) {
        if (record.key().isNull() && record.header(TOO_LARGE_HEADER) != null) {
            return TableDraft.TOO_LARGE;
        }
        return draft.put(
                record.key().toArray(),
                record.value().isNull() ? null : record.value().toArray());
    }
}
