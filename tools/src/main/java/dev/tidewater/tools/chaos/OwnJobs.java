package dev.tidewater.tools.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidewater.api.Job;
import dev.tidewater.kafka.TopicSetup;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.config.Config;
import dev.tidewater.tools.StockKafka;
import dev.tidewater.tools.Unchecked;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.kafka.clients.admin.NewTopic;

/// Sets a job up as its user would.
public final class OwnJobs {
    static final int BRIDGED_PARTITIONS = 3;
    private static final short REPLICAS = 3;

    private OwnJobs() {}

    /// Puts a job's class and those within it into a jar in a folder, and returns the jar.
    public static Path pack(Job job, Path dir) {
        Path jar = dir.resolve(job.name() + ".jar").toAbsolutePath();
        Unchecked.run(() -> write(job.getClass(), jar));
        return jar;
    }

    private static void write(Class<?> job, Path jar) throws IOException {
        Files.createDirectories(requireNonNull(jar.getParent()));
        try (ZipOutputStream out = new ZipOutputStream(Files.newOutputStream(jar))) {
            out.putNextEntry(new ZipEntry("META-INF/services/" + Job.class.getName()));
            out.write(job.getName().getBytes(UTF_8));
            for (Class<?> type : job.getNestMembers()) {
                String name = type.getName().replace('.', '/') + ".class";
                out.putNextEntry(new ZipEntry(name));
                try (InputStream in = requireNonNull(type.getResourceAsStream("/" + name))) {
                    in.transferTo(out);
                }
            }
        }
    }

    static void createBridged(Config cluster, String topic) {
        // Under Kafka's own retention, a broker whose clock is stepped would delete the input.
        NewTopic bridged = new NewTopic(topic, BRIDGED_PARTITIONS, REPLICAS)
                .configs(Map.of("min.insync.replicas", "2", "retention.ms", "-1"));
        try (Topics topics = Topics.open(cluster.kafka());
                StockKafka kafka = new StockKafka(cluster.kafka().clientProperties())) {
            new TopicSetup(topics).awaitBrokers(REPLICAS);
            StockKafka.await(kafka.admin().createTopics(List.of(bridged)).all());
        }
    }
}
