package dev.tidewater.tools.verify;

import dev.tidewater.api.Headers;
import dev.tidewater.core.log.Partition;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.testkit.Input;
import dev.tidewater.testkit.Lane;
import dev.tidewater.testkit.SourceLane;
import dev.tidewater.tools.Tasks;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/// Compares one sink of the first stage with the reference, key by key, for an engine that has no bins or ledger. The
/// sink must be partitioned as the source is, and nothing may be writing to the source.
public final class KeyedCheck {
    private final Map<ByteBuffer, Sequence> keys = new HashMap<>();
    private final Partition sink;
    private long expected;
    private long found;

    private KeyedCheck(Partition sink) {
        this.sink = sink;
    }

    public static Verdict run(Graph graph, int lanes, String sink, Logs logs, Duration patience)
            throws InterruptedException {
        Verdict.Builder verdict = new Verdict.Builder();
        try (Tasks<Boolean> checks = new Tasks<>("verify", Runtime.getRuntime().availableProcessors())) {
            for (int lane = 0; lane < lanes; lane++) {
                KeyedCheck check = new KeyedCheck(new Partition(sink, lane));
                checks.start(() -> {
                    check.compare(graph, lanes, logs, patience, verdict);
                    return true;
                });
            }
            checks.join();
        }
        return verdict.build();
    }

    private void compare(Graph graph, int lanes, Logs logs, Duration patience, Verdict.Builder verdict) {
        Partition source = new Partition(((Node.Source) graph.nodes().getFirst()).topic(), sink.index());
        Ends ends = new Ends(logs.ends(List.of(source, sink)));
        SourceLane reference = new SourceLane(
                graph,
                new Lane(0, sink.index()),
                lanes,
                Homes::lane,
                output -> {
                    if (output.topic().equals(sink.topic())) {
                        sequence(output.key()).expect(output.key(), output.value(), Headers.NONE, 0);
                        expected++;
                    }
                },
                _ -> {});
        Patience wait = new Patience(patience);
        try (Logs.Cursor inputs = logs.open(source, 0);
                Logs.Cursor outputs = logs.open(sink, 0)) {
            while (!wait.isOver(inputs.position() + outputs.position())) {
                boolean moreInput = inputs.position() < ends.of(source);
                if (found < expected || (!moreInput && outputs.position() < ends.of(sink))) {
                    outputs.poll(Patience.POLL).forEach(this::find);
                } else if (moreInput) {
                    var records = inputs.poll(Patience.POLL);
                    records.forEach(each ->
                            reference.accept(Input.event(each.offset(), each.timestamp(), each.key(), each.value())));
                    verdict.inputs(records.size());
                } else {
                    break;
                }
            }
            if (inputs.position() < ends.of(source)) {
                verdict.add(new Finding(
                        Finding.Kind.LOST,
                        0,
                        sink.toString(),
                        "outputs stopped before offset " + inputs.position() + " of " + source));
            }
        }
        for (Sequence key : keys.values()) {
            key.judge(sink.toString(), _ -> false).ifPresent(verdict::add);
            verdict.outputs(sink.topic(), key.matched());
        }
    }

    private void find(ConsumerRecord<byte[], byte[]> record) {
        Sequence key = sequence(record.key());
        key.find(new Emission(record.key(), record.value(), Headers.NONE, 0, key.foundCount(), record.offset()), 0);
        found++;
    }

    private Sequence sequence(byte @Nullable [] key) {
        return keys.computeIfAbsent(ByteBuffer.wrap(key == null ? new byte[0] : key), _ -> new Sequence());
    }
}
