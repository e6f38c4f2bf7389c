package dev.tidewater.tools;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.lang.instrument.Instrumentation;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FaultAgentTest {
    private static final Duration STEP = Duration.ofDays(8);

    public static final class ByCall implements LongSupplier {
        @Override
        public long getAsLong() {
            return System.currentTimeMillis();
        }
    }

    public static final class ByReference implements LongSupplier {
        private final LongSupplier wallMs = System::currentTimeMillis;

        @Override
        public long getAsLong() {
            return wallMs.getAsLong();
        }
    }

    private static final class Loader extends ClassLoader {
        Class<?> define(byte[] bytes) {
            return defineClass(null, bytes, 0, bytes.length);
        }
    }

    /// A real step reaches all readings at once, and the code that takes a step out relies on that (clocks-8).
    @ParameterizedTest
    @ValueSource(classes = {ByCall.class, ByReference.class})
    void stepsEachWayOfReadingTheClock(Class<?> reader, @TempDir Path cluster) throws Exception {
        FaultAgents agents = new FaultAgents(cluster);
        Instrumentation jvm = (Instrumentation) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Instrumentation.class}, (_, _, _) -> null);
        FaultAgent.premain(cluster.resolve("faults").toString(), jvm);
        LongSupplier clock = (LongSupplier) transformed(reader).getConstructor().newInstance();

        long beforeMs = System.currentTimeMillis();
        agents.setClock(Path.of("").toAbsolutePath().getFileName().toString(), STEP);

        assertThat(clock.getAsLong() - STEP.toMillis()).isBetween(beforeMs, System.currentTimeMillis());
    }

    private static Class<?> transformed(Class<?> reader) throws Exception {
        String name = reader.getName().replace('.', '/');
        try (InputStream in = requireNonNull(reader.getResourceAsStream("/" + name + ".class"))) {
            return new Loader()
                    .define(requireNonNull(new FaultAgent()
                            .transform(
                                    ClassLoader.getSystemClassLoader(),
                                    name,
                                    reader,
                                    reader.getProtectionDomain(),
                                    in.readAllBytes())));
        }
    }
}
