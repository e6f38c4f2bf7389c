import dev.tidewater.core.log.Slice;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.core.wire.OutputPosition;
import org.HdrHistogram.Histogram;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.utils.Utils;

/// Splits the wait of the fleet job's events into parts, by the brokers' own stamps on the last five seconds of input.
/// It reads what `bench --keep` has left, so it costs the run nothing:
///
///     java -cp 'RELEASE/lib/*' experiments/beat/Waits.java DIR
Map<String, Histogram> parts = new LinkedHashMap<>();
Path dir;

void main(String[] args) throws IOException {
    dir = Path.of(args[0]);
    var last = new AtomicLong();
    read("fleet.telemetry-0", record -> last.set(record.hasKey() ? record.timestamp() : last.get()));
    LongPredicate counts = timeMs -> timeMs > last.get() - 5_500 && timeMs < last.get() - 500;
    Map<Integer, Long> stamps = new HashMap<>();
    read("fleet.telemetry-0", record -> {
        if (record.hasKey() && counts.test(record.timestamp())) stamps.put(record.value().hashCode(), record.timestamp());
    });
    read("fleet.bridge.fleet.telemetry-0", record -> {
        Long stamp = record.hasKey() && counts.test(record.timestamp()) ? stamps.get(record.value().hashCode()) : null;
        if (stamp != null) add("input>copy", record.timestamp() - stamp);
    });
    for (String lane : List.of("telemetry", "bridge.fleet.telemetry", "exchange.alerts")) {
        Queue<Long> waiting = new PriorityQueue<>();
        String name = lane.split("\\.")[0];
        read("fleet." + lane + "-0", record -> {
            if (record.hasKey() && counts.test(record.timestamp())) {
                waiting.add(name.equals("exchange") ? timeOf(record) : record.timestamp());
            } else if (!record.hasKey() && record.valueSize() > 1 && counts.test(record.timestamp() - 400)) {
                ByteReader control = new ByteReader().reset(Slice.of(Utils.toArray(record.value())));
                control.getByte();
                long frontierMs = control.getVarint();
                add(name + "-frontier-age", record.timestamp() - frontierMs);
                while (!waiting.isEmpty() && waiting.peek() < frontierMs) {
                    long timeMs = waiting.remove();
                    if (counts.test(timeMs - 400)) add("time>" + name + "-frontier", record.timestamp() - timeMs);
                }
            }
        });
    }
    for (String sink : List.of("scores", "alerts")) {
        read("fleet." + sink + "-0", record -> {
            if (record.headers().length > 0 && counts.test(timeOf(record))) add("time>" + sink, record.timestamp() - timeOf(record));
        });
    }
    parts.forEach((name, ms) -> IO.println(name + "=" + ms.getValueAtPercentile(50) + "/" + ms.getValueAtPercentile(99)));
}

long timeOf(Record output) {
    return OutputPosition.read(Slice.of(output.headers()[0].value())).timeMs();
}

void add(String part, long ms) {
    parts.computeIfAbsent(part, _ -> new Histogram(3)).recordValue(Math.max(0, ms));
}

void read(String partition, Consumer<Record> each) throws IOException {
    try (Stream<Path> found = Files.find(dir, 9, (path, _) -> path.toString().matches(".*/" + partition + "/\\d+\\.log"))) {
        List<Path> segments = found.sorted().toList();
        for (Path segment : segments) {
            if (segment.startsWith(segments.getFirst().getParent())) {
                try (FileRecords records = FileRecords.open(segment.toFile())) {
                    records.records().forEach(each);
                }
            }
        }
    }
}
