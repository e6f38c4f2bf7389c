package dev.tidewater.tools.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.Headers;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Slice;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/// A record of Kafka's own consumer, as the engine would see it.
record StockRecord(ConsumerRecord<byte[], byte[]> record) implements LogRecord {
    @Override
    public long offset() {
        return record.offset();
    }

    @Override
    public long timestampMs() {
        return record.timestamp();
    }

    @Override
    public Slice key() {
        return Slice.of(record.key());
    }

    @Override
    public Slice value() {
        return Slice.of(record.value());
    }

    @Override
    public @Nullable Slice header(byte[] name) {
        Header header = record.headers().lastHeader(new String(name, UTF_8));
        return header == null ? null : Slice.of(header.value());
    }

    @Override
    public Headers headers() {
        if (!record.headers().iterator().hasNext()) {
            return Headers.NONE;
        }
        Headers.Builder all = new Headers.Builder();
        record.headers().forEach(header -> all.add(header.key(), header.value()));
        return all.build();
    }
}
