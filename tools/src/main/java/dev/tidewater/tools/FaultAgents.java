package dev.tidewater.tools;

import static java.util.Objects.requireNonNull;

import dev.tidewater.node.Waits;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/// Steps the wall clocks and slows the disks of a local cluster's nodes, which run the [FaultAgent].
public final class FaultAgents {
    /// Nodes work in folders of the cluster's. That one's own path may have spaces, which an option cannot.
    public static final String JAVA_OPTION = "-javaagent:../faults/agent.jar=../faults";

    private final Path folder;

    public FaultAgents(Path clusterDir) throws IOException {
        folder = Files.createDirectories(clusterDir.resolve("faults"));
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().putValue("Premain-Class", FaultAgent.class.getName());
        String entry = FaultAgent.class.getName().replace('.', '/') + ".class";
        try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(folder.resolve("agent.jar")), manifest);
                InputStream agent = requireNonNull(FaultAgents.class.getResourceAsStream("/" + entry))) {
            jar.putNextEntry(new JarEntry(entry));
            agent.transferTo(jar);
        }
    }

    /// Returns when the clock is right again. Callers take turns, since two wrong clocks may outvote the others.
    public synchronized void stepClock(String node, Duration ahead, Duration hold) {
        setClock(node, ahead);
        Waits.sleep(hold);
        setClock(node, Duration.ZERO);
    }

    public void setClock(String node, Duration ahead) {
        set(node, FaultAgent.CLOCK_AHEAD, ahead);
    }

    /// Adds so much to each read, write and sync that a node makes through a file channel, until it is set to zero.
    public void slowDisk(String node, Duration delay) {
        set(node, FaultAgent.DISK_DELAY, delay);
    }

    /// Has a node's disk answer nothing for so long in every four seconds.
    public void stallDisk(String node, Duration stall) {
        set(node, FaultAgent.DISK_STALL, stall);
    }

    private void set(String node, int place, Duration value) {
        Unchecked.get(() -> FaultAgent.map(folder.resolve(node))).putLong(place, value.toMillis());
    }
}
