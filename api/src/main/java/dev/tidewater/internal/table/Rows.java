package dev.tidewater.internal.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// All rows of one table at one time, in the order of their keys. It never changes.
///
/// Its id is a digest of the changes that led to it. A process has one object for each id, so threads that read the
/// same changes apart still share their rows, and all that is computed from those.
public final class Rows {
    public static final Rows NONE = new Rows("", List.of(), 0, 0);

    /// An entry lasts as long as its rows, which hold the very string that is its key.
    private static final Map<String, WeakReference<Rows>> KNOWN = new WeakHashMap<>();

    private final String id;
    private final List<Row> all;
    private final long bytes;
    private final long ownBytes;

    private Rows(String id, List<Row> all, long bytes, long ownBytes) {
        this.ownBytes = ownBytes;
        this.id = id;
        this.all = all;
        this.bytes = bytes;
    }

    /// The rows that had this id when they were stored. They are read only if the process lacks them.
    public static Rows stored(String id, Supplier<List<Row>> reader) {
        return id.isEmpty()
                ? NONE
                : intern(id, () -> {
                    List<Row> all = reader.get();
                    return new Rows(id, all, bytesOf(all), bytesOf(all));
                });
    }

    private static Rows intern(String id, Supplier<Rows> maker) {
        synchronized (KNOWN) {
            WeakReference<Rows> known = KNOWN.get(id);
            Rows rows = known == null ? null : known.get();
            if (rows == null) {
                rows = maker.get();
                KNOWN.remove(id);
                KNOWN.put(rows.id, new WeakReference<>(rows));
            }
            return rows;
        }
    }

    /// The rows after some changes, which are in the order of their keys and have each key once.
    public Rows with(List<Row> changes) {
        if (changes.isEmpty()) {
            return this;
        }
        String nextId = idAfter(changes);
        return intern(nextId, () -> merged(nextId, changes));
    }

    private Rows merged(String nextId, List<Row> changes) {
        List<Row> next = new ArrayList<>(all.size() + changes.size());
        long nextBytes = bytes;
        int from = 0;
        for (Row change : changes) {
            int found = indexOf(change.key());
            int to = found < 0 ? -found - 1 : found;
            next.addAll(all.subList(from, to));
            from = found < 0 ? to : to + 1;
            nextBytes += change.bytes() - (found < 0 ? 0 : all.get(found).bytes());
            if (change.value() != null) {
                next.add(change);
            }
        }
        next.addAll(all.subList(from, all.size()));
        return new Rows(nextId, next, nextBytes, bytesOf(changes) + (long) Integer.BYTES * next.size());
    }

    private static long bytesOf(List<Row> rows) {
        return rows.stream().mapToLong(Row::bytes).sum();
    }

    private String idAfter(List<Row> changes) {
        MessageDigest digest;
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
        addTo(digest, id.getBytes(UTF_8));
        for (Row change : changes) {
            addTo(digest, change.key());
            addTo(digest, change.value());
        }
        return HexFormat.of().formatHex(digest.digest());
    }

    private static void addTo(MessageDigest digest, byte @Nullable [] part) {
        digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(0, part == null ? -1 : part.length));
        if (part != null) {
            digest.update(part);
        }
    }

    /// As [Collections#binarySearch] gives it.
    int indexOf(byte[] key) {
        return Collections.binarySearch(all, new Row(key, null), Row.BY_KEY);
    }

    public String id() {
        return id;
    }

    public List<Row> all() {
        return Collections.unmodifiableList(all);
    }

    /// About how much memory they take that they do not share with the rows from which they were made.
    public long ownBytes() {
        return ownBytes;
    }

    /// What they count as towards a table's limit.
    public long bytes() {
        return bytes;
    }
}
