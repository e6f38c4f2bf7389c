package dev.tidewater.core.table;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Json;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.internal.table.Row;
import dev.tidewater.internal.table.Rows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/// One entry of the table log. It settles the tables for a span of time, in which they do not change.
///
/// It takes one record or several in a row. Each names the offset that it is meant for, and counts only there. So an
/// update counts only if its writer had read all before it, whoever leads.
public final class TableUpdate {
    static final int FORMAT = 1;
    static final int FIRST_PART = 1;
    static final int LAST_PART = 2;
    private static final int PART_BYTES = 256 << 10;

    /// When an update was made.
    ///
    /// @param setBacks how often the job's time had been set back
    public record Made(long atMs, int setBacks) {
        /// For one that no clock had a part in.
        public static final Made TIMELESS = new Made(0, 0);
    }

    /// All but the rows.
    ///
    /// @param whole whether it has all rows of all tables, and not just changes
    /// @param ahead the [Prospect]s, whose rows follow those of the tables
    record Head(
            Made made,
            long fromMs,
            long untilMs,
            boolean whole,
            List<Section> tables,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
            List<Ahead> ahead) {
        Head(Made made, long fromMs, long untilMs, boolean whole, List<Section> tables) {
            this(made, fromMs, untilMs, whole, tables, List.of());
        }

        int tablesBytes() {
            return tables.stream().mapToInt(Section::bytes).sum();
        }
    }

    record Ahead(String topic, long atMs, int bytes, TableProgress progress) {}

    /// One table's part.
    ///
    /// @param id that of its rows afterwards
    /// @param bytes the length of its rows in the update
    record Section(String topic, String id, int bytes, TableProgress progress) {}

    final Head head;
    private final Slice body;

    private TableUpdate(Head head, Slice body) {
        this.head = head;
        this.body = body;
    }

    /// One that needs no earlier update.
    public static TableUpdate whole(Made made, long fromMs, TableState state) {
        Map<String, List<Row>> rows = new HashMap<>();
        state.rows().forEach((topic, all) -> rows.put(topic, all.all()));
        return of(made, fromMs, true, state, rows);
    }

    /// It mentions only the tables that `rows` has.
    static TableUpdate of(Made made, long fromMs, boolean isWhole, TableState after, Map<String, List<Row>> rows) {
        ByteWriter body = new ByteWriter();
        List<Section> sections = new ArrayList<>();
        new TreeMap<>(rows).forEach((topic, ofTable) -> {
            int bytes = write(ofTable, body);
            String id = requireNonNull(after.rows().get(topic)).id();
            sections.add(new Section(
                    topic, id, bytes, requireNonNull(after.progress().get(topic))));
        });
        return new TableUpdate(new Head(made, fromMs, after.untilMs(), isWhole, sections), new Slice().set(body));
    }

    /// Returns how many bytes that took.
    private static int write(List<Row> rows, ByteWriter body) {
        int at = body.length();
        for (Row row : rows) {
            ByteReader.putSized(body, Slice.of(row.key()));
            ByteReader.putSized(body, Slice.of(row.value()));
        }
        return body.length() - at;
    }

    /// The same with these prospects in place of its own.
    TableUpdate with(List<Prospect> prospects) {
        if (prospects.isEmpty() && head.ahead.isEmpty()) {
            return this;
        }
        ByteWriter longer = new ByteWriter();
        new ByteReader().reset(body).getBytes(head.tablesBytes(), new Slice()).copyTo(longer);
        List<Ahead> ahead = new ArrayList<>();
        for (Prospect each : prospects) {
            ahead.add(new Ahead(each.topic(), each.atMs(), write(each.changes(), longer), each.progress()));
        }
        return new TableUpdate(
                new Head(head.made, head.fromMs, head.untilMs, head.whole, head.tables, ahead),
                new Slice().set(longer));
    }

    List<Prospect> prospects() {
        ByteReader in = new ByteReader().reset(body);
        in.getBytes(head.tablesBytes(), new Slice());
        List<Prospect> prospects = new ArrayList<>();
        for (Ahead each : head.ahead) {
            prospects.add(
                    new Prospect(each.topic, each.atMs, rowsIn(in.getBytes(each.bytes, new Slice())), each.progress));
        }
        return prospects;
    }

    public static TableUpdate decode(Slice bytes) {
        return read(new ByteReader().reset(bytes));
    }

    /// Leaves the reader at whatever follows it.
    static TableUpdate read(ByteReader in) {
        Head head = Json.read(in.getSized(new Slice()).toArray(), Head.class);
        return new TableUpdate(
                head,
                in.getBytes(
                        head.tablesBytes()
                                + head.ahead.stream().mapToInt(Ahead::bytes).sum(),
                        new Slice()));
    }

    /// The end of the span that it settles.
    public long untilMs() {
        return head.untilMs;
    }

    public byte[] encode() {
        ByteWriter out = new ByteWriter();
        ByteReader.putSized(out, Slice.of(Json.write(head)));
        body.copyTo(out);
        return out.toArray();
    }

    /// The values of its records, for a log that ends at an offset.
    public List<byte[]> recordsAt(long offset) {
        byte[] bytes = encode();
        int checksum = checksumOf(Slice.of(bytes));
        List<byte[]> records = new ArrayList<>();
        for (int at = 0; at < bytes.length; at += PART_BYTES) {
            int length = Math.min(PART_BYTES, bytes.length - at);
            ByteWriter out = new ByteWriter();
            out.putByte(FORMAT);
            out.putLong(offset + records.size());
            out.putInt(checksum);
            out.putByte((at == 0 ? FIRST_PART : 0) | (at + length == bytes.length ? LAST_PART : 0));
            out.putBytes(bytes, at, length);
            records.add(out.toArray());
        }
        return records;
    }

    static int checksumOf(Slice update) {
        CRC32C crc = new CRC32C();
        crc.update(update.array(), update.offset(), update.length());
        return (int) crc.getValue();
    }

    public TableState applyTo(TableState before) {
        TableState base = head.whole ? TableState.NONE : before;
        Map<String, Rows> rows = new TreeMap<>(base.rows());
        Map<String, TableProgress> progress = new TreeMap<>(base.progress());
        ByteReader in = new ByteReader().reset(body);
        for (Section table : head.tables) {
            Slice bytes = in.getBytes(table.bytes, new Slice());
            rows.put(
                    table.topic,
                    head.whole
                            ? Rows.stored(table.id, () -> rowsIn(bytes))
                            : requireNonNull(rows.get(table.topic)).with(rowsIn(bytes)));
            progress.put(table.topic, table.progress);
        }
        return new TableState(head.untilMs, rows, progress);
    }

    /// The same for another log, in which it begins at a time and leads to a state that may have fewer tables.
    TableUpdate leadingTo(long fromMs, TableState after) {
        ByteWriter kept = new ByteWriter();
        List<Section> sections = new ArrayList<>();
        ByteReader in = new ByteReader().reset(body);
        for (Section table : head.tables) {
            Slice bytes = in.getBytes(table.bytes, new Slice());
            TableProgress progress = after.progress().get(table.topic);
            if (progress != null) {
                bytes.copyTo(kept);
                sections.add(new Section(table.topic, table.id, table.bytes, progress));
            }
        }
        return new TableUpdate(
                new Head(Made.TIMELESS, fromMs, after.untilMs(), head.whole, sections), new Slice().set(kept));
    }

    private static List<Row> rowsIn(Slice bytes) {
        List<Row> rows = new ArrayList<>();
        Slice part = new Slice();
        for (ByteReader in = new ByteReader().reset(bytes); in.remaining() > 0; ) {
            byte[] key = in.getSized(part).toArray();
            rows.add(new Row(key, in.getSized(part).isNull() ? null : part.toArray()));
        }
        return rows;
    }
}
