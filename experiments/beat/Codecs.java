import java.lang.management.ManagementFactory;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;

/// Prints what each codec makes of a segment's last records, in batches of 50 and 500, and the thread's time for that.
///
///     java -cp 'RELEASE/lib/*' experiments/beat/Codecs.java SEGMENT.log
void main(String[] args) throws IOException {
    List<SimpleRecord> all = new ArrayList<>();
    FileRecords.open(new File(args[0])).records().forEach(record -> all.add(new SimpleRecord(0, record.key(), record.value(), record.headers())));
    for (int count : List.of(50, 500)) {
        var last = all.subList(all.size() - count, all.size()).toArray(SimpleRecord[]::new);
        ByteBuffer plain = MemoryRecords.withRecords(Compression.NONE, last).buffer();
        for (String name : List.of("lz4", "snappy", "zstd")) {
            Compression codec = Compression.of(name).build();
            long startNs = 0;
            int size = 0;
            for (int round = 0; round < 4_000; round++) {
                if (round == 2_000) startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                var batch = new ByteBufferOutputStream(plain.limit());
                try (OutputStream out = codec.wrapForOutput(batch, (byte) 2)) {
                    out.write(plain.array(), 0, plain.limit());
                }
                size = batch.position();
            }
            long eachNs = (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs) / 2_000 / count;
            IO.println("%d records, %s: %d%%, %d ns each".formatted(count, name, 100 * size / plain.limit(), eachNs));
        }
    }
}
