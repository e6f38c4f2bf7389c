package dev.tidewater.internal.table;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.SharedTable;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.internal.graph.TopicCodecs;
import dev.tidewater.internal.guard.Failure;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;

/// A shared table, as one version of a job declares it.
public final class DeclaredTable<K, V> extends ComputedView<Map<K, V>> implements SharedTable<K, V> {
    /// Changes take effect at multiples of this, which bounds how often views are computed.
    /// A table changes only at multiples of this.
    public static final long STEP_MS = 1_000;

    private static final Duration LEAST_DELAY = Duration.ofSeconds(2);
    private static final Duration MOST_DELAY = Duration.ofHours(1);

    /// Stands for a key that does not equal its own copies, by the bytes that the job's codec writes for it.
    record Written(ByteBuffer bytes) {}

    private final String topic;
    private final Codec<K> keyCodec;
    private final Codec<V> valueCodec;
    private final long delayMs;
    private final boolean hasJsonKeys;
    private final ClassLoader loader = Thread.currentThread().getContextClassLoader();
    private final boolean hidesUnreadableRows = Rules.ofCaller() < Rules.SIXTH;
    private volatile boolean isOpen = true;

    public DeclaredTable(String topic, Codec<K> keyCodec, Codec<V> valueCodec, Duration delay) {
        if (delay.compareTo(LEAST_DELAY) < 0 || delay.compareTo(MOST_DELAY) > 0) {
            throw new IllegalArgumentException(
                    "the delay of shared table '%s' is %s, but must be from 2 s to 1 h".formatted(topic, delay));
        }
        this.topic = topic;
        this.keyCodec = TopicCodecs.ofInput(keyCodec);
        this.valueCodec = TopicCodecs.ofInput(valueCodec);
        this.delayMs = delay.toMillis();
        this.hasJsonKeys = keyCodec.storedForm().kind().equals("json");
    }

    public String topic() {
        return topic;
    }

    public Codec<K> keyCodec() {
        return keyCodec;
    }

    public Codec<V> valueCodec() {
        return valueCodec;
    }

    public boolean hasJsonKeys() {
        return hasJsonKeys;
    }

    /// The bytes that all spellings of a key have in common.
    public byte[] plainKey(byte[] key) {
        return hasJsonKeys ? JsonKeys.plain(key) : key;
    }

    public long delayMs() {
        return delayMs;
    }

    /// When a change with this timestamp takes effect, unless it comes late.
    public long effectiveMs(long stampMs) {
        return Math.ceilDiv(stampMs + delayMs, STEP_MS) * STEP_MS;
    }

    /// Ends the job's definition.
    public void close() {
        isOpen = false;
    }

    void demandOpen() {
        if (!isOpen) {
            throw new IllegalStateException(
                    "derive would compute its view of '%s' anew for each call: call it once, in define"
                            .formatted(topic));
        }
    }

    boolean hidesUnreadableRows() {
        return hidesUnreadableRows;
    }

    ClassLoader loader() {
        return loader;
    }

    @Override
    DeclaredTable<?, ?> table() {
        return this;
    }

    @Override
    ViewValue<Map<K, V>> newValue(Rows rows) {
        return new ViewValue<>(this, null, () -> new RowMap<>(this, rows));
    }

    Row.Decoded decode(byte[] key, byte[] value) {
        K decodedKey = null;
        Object identity = null;
        try {
            decodedKey = keyCodec.decode(key, 0, key.length);
            identity = hidesUnreadableRows || equalsItsLike(decodedKey, key)
                    ? decodedKey
                    : writtenOrAsItCame(decodedKey, key);
            return new Row.Decoded(
                    this, Map.entry(decodedKey, valueCodec.decode(value, 0, value.length)), identity, null);
        } catch (RuntimeException e) {
            Object name =
                    decodedKey != null ? decodedKey : "0x" + HexFormat.of().formatHex(key);
            return new Row.Decoded(
                    this,
                    null,
                    identity,
                    "'%.100s': %s".formatted(name, Failure.certainOrThrow(e).reason()));
        }
    }

    /// Avro's `Utf8` does not equal the `String` that a job may look it up by.
    private boolean equalsItsLike(K key, byte[] bytes) {
        return key instanceof CharSequence ? key instanceof String : key.equals(Codecs.decode(keyCodec, bytes));
    }

    /// A key that the codec can only read cannot be looked up, but the job can still go through the rows.
    private Written writtenOrAsItCame(K key, byte[] bytes) {
        try {
            return written(key);
        } catch (RuntimeException e) {
            var _ = Failure.certainOrThrow(e);
            return new Written(ByteBuffer.wrap(bytes));
        }
    }

    Written written(K key) {
        return new Written(ByteBuffer.wrap(Codecs.encode(keyCodec, key)));
    }

    /// Names all that the versions of a job must agree on.
    @Override
    public String toString() {
        return "'%s' with a delay of %d ms".formatted(topic, delayMs);
    }
}
