package dev.tidewater.cli;

import dev.tidewater.node.config.UserError;
import dev.tidewater.node.config.Values;
import dev.tidewater.node.local.Directory;
import dev.tidewater.node.local.LocalCluster;
import dev.tidewater.node.local.Ports;
import dev.tidewater.node.local.ShutdownHooks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description = {
            "Shows a cluster at work, and checks it.",
            "It sends fleet traffic to a throwaway local cluster, adds a worker, rebalances, kills a worker, compares"
                    + " every output with a single-machine run, and prints the latency of each phase."
        })
final class DemoCommand extends Action {
    private static final String LEGEND = "Latency up to the consumer, on cores that all nodes share."
            + " 'moved' is for keys whose bin has changed owner.";

    @Option(names = "--base-port", paramLabel = "P", description = "Default: any that is free.")
    @Nullable
    Integer basePort;

    @Option(names = "--phase", paramLabel = "TIME", description = "How long each phase lasts. Default: 10s.")
    String phase = "10s";

    private final long startNs = System.nanoTime();
    private volatile boolean interrupted;

    @Override
    public void run() {
        Demo.Size size = Demo.Size.forCores(
                Runtime.getRuntime().availableProcessors(), parse("--phase", phase, Values::duration));
        Ports ports = basePort == null ? Ports.free() : new Ports(basePort);
        LocalCluster local = LocalCluster.attached(scratch(), this::tell);
        Thread onInterrupt = new Thread(() -> {
            tell("Interrupted. Stopping the nodes and deleting their data");
            interrupted = true;
            discard(local);
        });
        Runtime.getRuntime().addShutdownHook(onInterrupt);
        try {
            Demo.Outcome outcome = new Demo(local, size, this::tell).run(ports);
            say("\n" + LEGEND + "\n" + outcome.latencies() + "\n"
                    + outcome.verdict().report());
            if (!outcome.verdict().passed()) {
                throw new UserError(
                        "The output is wrong. That is a fault in Tidewater; please report it with these logs.");
            }
            discard(local);
        } catch (IOException | InterruptedException | RuntimeException e) {
            local.destroy();
            if (!interrupted) {
                local.nodes().forEach(node -> Directory.delete(Path.of(node.data())));
                throw new UserError(
                        "The demo failed: %s%nThe nodes' logs are in %s."
                                .formatted(
                                        e instanceof UserError ? e.getMessage() : e,
                                        local.dir().resolve("logs")),
                        e);
            }
        } finally {
            ShutdownHooks.remove(onInterrupt);
        }
    }

    private static Path scratch() {
        try {
            return Files.createTempDirectory("tidewater-demo-");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void discard(LocalCluster local) {
        local.destroy();
        Directory.delete(local.dir());
    }

    private void tell(String text) {
        if (!interrupted) {
            say("%4d s  %s".formatted((System.nanoTime() - startNs) / 1_000_000_000, text.replace("\n", "\n        ")));
        }
    }
}
