package dev.tidewater.node.job;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.graph.Rules;
import dev.tidewater.api.guard.Guard;
import dev.tidewater.api.guard.LimitExceeded;
import dev.tidewater.api.guard.Limits;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class CatchRewriterTest {
    private static final Limits SHORT = new Limits(Duration.ofMillis(200), 1 << 20, 1, 1 << 20);

    @TempDir
    Path dir;

    private final List<String> notes = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(strings = {"retry", "sleep"})
    void aLoopThatCatchesEveryStopIsStopped(String trick) throws Exception {
        assertThat(play(trick)).isInstanceOf(LimitExceeded.class).hasStackTraceContaining("Swallower");
    }

    @Test
    void theJobStillCatchesItsOwnErrors() throws Exception {
        assertThat(play("own")).isNull();
        assertThat(notes).containsExactly("caught", "closed", "finally");
    }

    private @Nullable Throwable play(String trick) throws Exception {
        Path jar = dir.resolve("job.jar");
        String path = ClassHomes.pathOf(Swallower.class.getName());
        ClassLoader engine = Swallower.class.getClassLoader();
        try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(jar));
                InputStream in = requireNonNull(engine.getResourceAsStream(path))) {
            out.putNextEntry(new JarEntry(path));
            in.transferTo(out);
        }
        try (JobLoader loader = new JobLoader(new JobJar(jar), engine, Rules.NEWEST)) {
            @SuppressWarnings("unchecked")
            var code = (BiConsumer<String, List<String>>)
                    loader.loadClass(Swallower.class.getName()).getConstructor().newInstance();
            return Guard.ofThisThread().runWithin(SHORT, () -> code.accept(trick, notes));
        }
    }
}
