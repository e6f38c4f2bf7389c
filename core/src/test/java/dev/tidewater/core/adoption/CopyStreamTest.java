package dev.tidewater.core.adoption;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.HeapLog;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.AdoptedSink;
import dev.tidewater.core.wire.OutputPosition;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyStreamTest {
    private static final AdoptedSink SINK = new AdoptedSink("out", "staged", "copied", 1);

    private final HeapLog kafka = new HeapLog(() -> 0, (_, _) -> true);
    private final List<Long> restsMs = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"120, 1, 0", "4, 1000, 0", "12, 1000, 2", "120, 1000, 56", "1000, 1000, 100"})
    void itRestsInProportionToThePartitionsThatItHasWritten(int partitions, int keys, long restMs) {
        CopyPosition position = new CopyPosition(0, null, Collections.nCopies(partitions, 0L), Map.of());
        var start = new CopyRecovery.Result(position, Collections.nCopies(partitions, -1L), null);
        try (CopyStream stream =
                new CopyStream(watched(), SINK, 0, new CopyHeader("staged", 0), kafka::appender, start)) {
            stage(keys);
            assertThat(stream.copySome()).isTrue();
            stage(1);
            assertThat(stream.copySome()).isTrue();
        }
        assertThat(restsMs).containsExactly(restMs, 0L);
    }

    private void stage(int keys) {
        ByteWriter position = new ByteWriter();
        OutputPosition.write(position, 0, 0, 0, 0, 0, 0);
        Header header = new Header(OutputPosition.HEADER, Slice.of(position.toArray()));
        for (int key = 0; key < keys; key++) {
            kafka.appender(SINK.staged(0)).append(Slice.of(("k" + key).getBytes(UTF_8)), new Slice(), header);
        }
    }

    private Log watched() {
        LogReader reader = kafka.read(SINK.staged(0), 0, Log.Isolation.REPLICATED);
        LogReader noting = proxy(LogReader.class, (_, method, arguments) -> {
            if (method.getName().equals("gather")) {
                restsMs.add((Long) arguments[0]);
            }
            return method.invoke(reader, arguments);
        });
        return proxy(
                Log.class,
                (_, method, arguments) -> method.getName().equals("read") ? noting : method.invoke(kafka, arguments));
    }

    private static <T> T proxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
