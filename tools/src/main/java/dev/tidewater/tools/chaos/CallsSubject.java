package dev.tidewater.tools.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.local.Blueprint;
import dev.tidewater.testkit.workload.CallsJob;
import dev.tidewater.tools.verify.Logs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// The job that calls a service. `verify` takes the logged answers as input, so it cannot tell that a call is missing.
/// This compares the questions with the replies and with the service's own book instead.
final class CallsSubject implements Subject {
    private static final int KEYS = 4_000;

    /// A call that has been lost waits for a probe.
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    private static final Duration POLL = Duration.ofSeconds(2);

    private final MockService service = new MockService();

    @Override
    public Blueprint addTo(Blueprint blueprint, Path dir) {
        return blueprint
                .with(Setting.JOB, OwnJobs.pack(new CallsJob(), dir).toString())
                .withParam("url", service.url());
    }

    @Override
    public Feed feed(Layout layout, long seed) {
        Random random = new Random(seed);
        Stage questions = layout.stage(0);
        return (index, dueUs, out) -> {
            byte[] key = ("k" + random.nextInt(KEYS)).getBytes(UTF_8);
            out.send(
                    questions.partition(questions.laneOf(KeyHash.of(key, 0, key.length))),
                    key,
                    (dueUs / 1_000 + "-" + index).getBytes(UTF_8));
        };
    }

    /// The producer goes on meanwhile, so it is the questions up to now that must get their replies.
    @Override
    public Optional<String> checkOwnInput(Cluster cluster, Logs logs) {
        Layout layout = cluster.layout();
        Map<String, List<String>> asked = byKey(questionsOf(layout), logs);
        Partition[] sinks = IntStream.range(0, layout.spec().exchangeLanes())
                .mapToObj(index -> new Partition(CallsJob.REPLIES, index))
                .toArray(Partition[]::new);
        var _ = Waits.until(
                PATIENCE,
                POLL,
                () -> unanswered(asked, byKey(Stream.of(sinks), logs)).isEmpty());
        Map<String, List<String>> replies = byKey(Stream.of(sinks), logs);
        Map<String, List<String>> askedSince = byKey(questionsOf(layout), logs);
        return unanswered(asked, replies)
                .or(() -> replies.entrySet().stream()
                        .flatMap(each -> faultIn(each.getValue(), askedSince.getOrDefault(each.getKey(), List.of())))
                        .findFirst())
                .or(service::faultOfIds);
    }

    private static Stream<Partition> questionsOf(Layout layout) {
        return IntStream.range(0, layout.stage(0).lanes()).mapToObj(layout.stage(0)::partition);
    }

    private static Optional<String> unanswered(Map<String, List<String>> asked, Map<String, List<String>> replies) {
        return asked.entrySet().stream()
                .flatMap(each -> each.getValue().stream()
                        .skip(replies.getOrDefault(each.getKey(), List.of()).size()))
                .findFirst()
                .map("the question %s has no reply"::formatted);
    }

    private Stream<String> faultIn(List<String> replies, List<String> asked) {
        return IntStream.range(0, replies.size())
                .filter(i -> i >= asked.size() || !isReplyTo(asked.get(i), replies.get(i)))
                .mapToObj(
                        i -> "the reply '%s' is repeated, out of order or not the service's".formatted(replies.get(i)));
    }

    private boolean isReplyTo(String question, String reply) {
        String outcome = reply.substring(reply.indexOf(' ') + 1);
        return reply.startsWith(question + " ")
                && (Arrays.asList(CallsJob.FAILED, CallsJob.TIMED_OUT).contains(outcome)
                        || service.hasAnswered(question, outcome));
    }

    private static Map<String, List<String>> byKey(Stream<Partition> partitions, Logs logs) {
        Map<String, List<String>> values = new HashMap<>();
        partitions.forEach(partition -> InputCheck.forEachOfUsers(
                partition,
                logs,
                record -> values.computeIfAbsent(new String(record.key(), UTF_8), _ -> new ArrayList<>())
                        .add(new String(record.value(), UTF_8))));
        return values;
    }

    @Override
    public List<String> steadySinks() {
        return List.of(CallsJob.DIGESTS, CallsJob.REPLIES);
    }

    @Override
    public OptionalLong dueMs(String topic, byte[] value) {
        if (!topic.equals(CallsJob.REPLIES)) {
            return OptionalLong.empty();
        }
        String reply = new String(value, UTF_8);
        return OptionalLong.of(Long.parseLong(reply.substring(0, reply.indexOf('-'))));
    }

    @Override
    public void close() {
        service.close();
    }
}
