import dev.tidewater.core.log.Slice;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.core.wire.ExchangeValue;
import dev.tidewater.core.wire.OutputPosition;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.utils.Utils;

// Splits the fleet job's alerts' waits by the brokers' stamps, from the files that `bench --keep` has left.
// java -cp 'RELEASE/lib/*' AlertsWay.java SCRATCH SECONDS
// It takes the last SECONDS in which alerts came. Each figure counts from the stamp of the alert's event.

static final int TERM_FRONTIER = 7;

void main(String[] args) throws IOException {
    Map<String, List<Path>> partitions = new TreeMap<>();
    try (Stream<Path> all = Files.walk(Path.of(args[0]))) {
        all.filter(path -> path.getFileName().toString().matches("fleet[.].*-[0-9]+"))
                .forEach(dir -> partitions.computeIfAbsent(dir.getFileName().toString(), _ -> segments(dir)));
    }
    List<long[]> alerts = new ArrayList<>();
    partitions.forEach((name, files) -> {
        if (name.startsWith("fleet.alerts-")) {
            read(files, _ -> {}, record -> alerts.add(new long[] {timeOf(record), record.timestamp()}));
        }
    });
    long toMs = alerts.stream().mapToLong(each -> each[0]).max().orElseThrow();
    long seconds = Long.parseLong(args[1]);
    LongPredicate counts = timeMs -> timeMs > toMs - 1_000 * seconds && timeMs <= toMs;
    List<Long> untilRecord = new ArrayList<>();
    List<Long> untilFrontier = new ArrayList<>();
    long[] batches = {0};
    partitions.forEach((name, files) -> {
        if (name.startsWith("fleet.exchange.")) {
            boolean isAlerts = !name.startsWith("fleet.exchange.fleets");
            Set<ByteBuffer> seen = new HashSet<>();
            PriorityQueue<Long> waiting = new PriorityQueue<>();
            read(files, stampMs -> batches[0] += counts.test(stampMs) ? 1 : 0, record -> {
                Slice value = Slice.of(Utils.toNullableArray(record.value()));
                if (isAlerts && record.hasKey()) {
                    long timeMs = new ExchangeValue().read(value).timeMs;
                    if (counts.test(timeMs) && seen.add(ByteBuffer.wrap(value.toArray()))) {
                        untilRecord.add(record.timestamp() - timeMs);
                        waiting.add(timeMs);
                    }
                } else if (isAlerts && value.length() > 0) {
                    ByteReader in = new ByteReader().reset(value);
                    long passedMs = in.getByte() == TERM_FRONTIER ? in.getVarint() : 0;
                    while (!waiting.isEmpty() && waiting.peek() < passedMs) {
                        untilFrontier.add(record.timestamp() - waiting.remove());
                    }
                }
            });
        }
    });
    IO.println("record %s, frontier %s, alert %s (mean; p50; p99 of %d), %d batches/s in the exchanges".formatted(
            summary(untilRecord),
            summary(untilFrontier),
            summary(alerts.stream().filter(each -> counts.test(each[0])).map(each -> each[1] - each[0]).toList()),
            untilRecord.size(),
            batches[0] / seconds));
}

String summary(List<Long> waits) {
    List<Long> sorted = waits.stream().sorted().toList();
    return "%.1f; %d; %d".formatted(
            waits.stream().mapToLong(each -> each).average().orElseThrow(),
            sorted.get(sorted.size() / 2),
            sorted.get(sorted.size() * 99 / 100));
}

long timeOf(Record record) {
    return Stream.of(record.headers())
            .filter(header -> header.key().equals(OutputPosition.HEADER))
            .mapToLong(header -> OutputPosition.read(Slice.of(header.value())).timeMs())
            .findAny()
            .orElseThrow();
}

List<Path> segments(Path dir) {
    try (Stream<Path> files = Files.list(dir)) {
        return files.filter(file -> file.toString().endsWith(".log")).sorted().toList();
    } catch (IOException e) {
        throw new UncheckedIOException(e);
    }
}

void read(List<Path> files, LongConsumer onBatch, Consumer<Record> onRecord) {
    for (Path file : files) {
        try (FileRecords records = FileRecords.open(file.toFile(), false)) {
            for (var batch : records.batches()) {
                if (!batch.isControlBatch()) {
                    onBatch.accept(batch.maxTimestamp());
                    batch.forEach(onRecord);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
