package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.internal.guard.Guard;
import dev.tidewater.internal.guard.JobProcess;
import dev.tidewater.internal.guard.Limits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CrashTest {
    /// Fills the heap with what no failure gives back.
    static final class Leak {
        private static Object[] kept = {};

        public static void main(String[] args) throws InterruptedException {
            Crash.install();
            while (true) {
                kept = new Object[] {kept};
            }
        }
    }

    /// A call fills the heap for good. Unless it fails of that, another thread is the one that finds the heap full.
    static final class Hungry {
        static final int REPORTED = 7;

        private static volatile Object[] kept = {};
        private static volatile boolean isFull;

        public static void main(String[] args) throws InterruptedException {
            Crash.install();
            JobProcess.ofThisJvm().join();
            starveWatchdog();
            Thread.ofPlatform().daemon().start(() -> {
                while (!isFull) {
                    pause(10);
                }
                fill();
            });
            Guard.ofThisThread().onHang(_ -> {
                kept = new Object[] {kept, new byte[1 << 20]};
                Runtime.getRuntime().halt(REPORTED);
                return true;
            });
            boolean fails = args[0].equals("fails");
            Guard.ofThisThread().run(() -> {
                try {
                    fill();
                } catch (OutOfMemoryError e) {
                    if (fails) {
                        throw e;
                    }
                    isFull = true;
                    pause(Long.MAX_VALUE);
                }
            });
        }

        /// A listener that keeps it waiting stands in for a machine that gives it no processor.
        private static void starveWatchdog() throws InterruptedException {
            CountDownLatch isStarved = new CountDownLatch(1);
            Thread.ofPlatform().daemon().start(() -> {
                Guard.ofThisThread().onHang(_ -> {
                    isStarved.countDown();
                    pause(Long.MAX_VALUE);
                    return true;
                });
                Guard.ofThisThread().runWithin(Limits.USUAL.withTime(Duration.ZERO), () -> pause(Long.MAX_VALUE));
            });
            isStarved.await();
        }

        private static void fill() {
            while (true) {
                kept = new Object[] {kept};
            }
        }

        private static void pause(long ms) {
            try {
                Thread.sleep(ms);
            } catch (InterruptedException e) {
                throw new AssertionError(e);
            }
        }
    }

    /// Another thread finds the heap full just when the call that filled it has ended, and is not yet reported.
    static final class Late {
        private static final class SlowToRead extends OutOfMemoryError {
            private static final long serialVersionUID = 1;

            private boolean wasRead;

            @Override
            public String getMessage() {
                if (!wasRead) {
                    wasRead = true;
                    Thread other = Thread.ofPlatform().start(() -> {
                        throw new OutOfMemoryError("Java heap space");
                    });
                    while (other.getState() != Thread.State.TIMED_WAITING) {
                        Thread.onSpinWait();
                    }
                }
                return "Java heap space";
            }
        }

        public static void main(String[] args) throws InterruptedException {
            Crash.install();
            JobProcess.ofThisJvm().join();
            Guard.ofThisThread().onHang(_ -> {
                Hungry.pause(100);
                Runtime.getRuntime().halt(Hungry.REPORTED);
                return true;
            });
            Guard.ofThisThread().run(() -> {
                throw new SlowToRead();
            });
        }
    }

    @Test
    void aCallThatHasJustFailedOfAFullHeapIsReportedToo() throws IOException, InterruptedException {
        Process process = start(Late.class, "");

        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isEqualTo(Hungry.REPORTED);
    }

    @Test
    void aProcessWhoseHeapIsFullSaysSoAndEnds() throws IOException, InterruptedException {
        Process process = start(Leak.class, "");

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
                .startsWith("ERROR Crash - Stopping, because the heap of 32 MiB is full")
                .hasLineCount(1);
        assertThat(process.waitFor()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"fails", "stays"})
    void aCallThatFillsTheHeapWhileTheWatchdogIsStarvedIsReported(String end) throws IOException, InterruptedException {
        Process process = start(Hungry.class, end);

        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isEqualTo(Hungry.REPORTED);
    }

    private static Process start(Class<?> main, String argument) throws IOException {
        ProcessBuilder command = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx32m",
                "-XX:+UseG1GC",
                "-XX:G1HeapRegionSize=4m",
                "-cp",
                System.getProperty("java.class.path"),
                main.getName(),
                argument);
        command.environment().clear(); // The JVM would print the options that it finds there.
        return command.redirectErrorStream(true).start();
    }
}
