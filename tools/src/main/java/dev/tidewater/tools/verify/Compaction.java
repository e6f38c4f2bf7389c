package dev.tidewater.tools.verify;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.RestorePoint;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/// Where compaction explains no gap in a compacted sink: behind the oldest restore point, unless the records there are
/// older than the lag, as they get in a job that is down.
///
/// @param lags by topic, the age up to which Kafka has to keep every record
/// @param pointOffsets where the oldest restore point lies in each sink, if there is one
record Compaction(Map<String, Duration> lags, Map<Partition, Long> pointOffsets) {
    static final Compaction ANYWHERE = new Compaction(Map.of(), Map.of());

    /// A loss leaves gaps of any age, and they stay once it has been accepted.
    static Compaction of(Map<String, Duration> lags, List<Logbook.Entry> logbook) {
        if (logbook.stream().anyMatch(Logbook.Accepted.class::isInstance)) {
            return ANYWHERE;
        }
        Map<Partition, Long> offsets = new HashMap<>();
        for (Logbook.Entry entry : logbook) {
            if (entry instanceof RestorePoint point) {
                point.keepOffsets().forEach((sink, offset) -> offsets.merge(sink, offset, Math::min));
            }
        }
        return new Compaction(lags, offsets);
    }

    /// Kafka compacts nothing from the first segment on that has a record younger than the lag.
    boolean endsAt(ConsumerRecord<?, ?> record) {
        long lagMs = lags.getOrDefault(record.topic(), Duration.ZERO).toMillis();
        return lagMs > 0
                && record.timestamp() > System.currentTimeMillis() - lagMs
                && record.offset() + 1
                        >= pointOffsets.getOrDefault(new Partition(record.topic(), record.partition()), 0L);
    }
}
