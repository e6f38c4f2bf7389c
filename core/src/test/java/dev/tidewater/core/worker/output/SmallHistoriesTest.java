package dev.tidewater.core.worker.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.bin.Output;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.core.worker.WorkerRig;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// Every history of one key with three inputs and three accidents. In each, the input and the sink lose any number of
/// their last records, one more input may be answered before the bin stops, and the replay may be cut short anywhere,
/// by a takeover or by the next accident.
class SmallHistoriesTest {
    /// An input is a letter.
    enum Job {
        STATELESS,
        /// An answer can be right although an earlier one is not.
        RECALLS_THE_LAST,
        RECALLS_ALL;

        List<Answer> answers(String inputs) {
            List<Answer> answers = new ArrayList<>();
            for (int index = 0; index < inputs.length(); index++) {
                int recalledFrom = switch (this) {
                    case STATELESS -> index;
                    case RECALLS_THE_LAST -> Math.max(0, index - 1);
                    case RECALLS_ALL -> 0;
                };
                answers.add(new Answer(
                        index,
                        inputs.substring(recalledFrom, index + 1),
                        inputs.substring(0, index + 1).hashCode()));
            }
            return answers;
        }
    }

    record Answer(int ordinal, String value, int digest) {}

    /// @param settled how many of the inputs' answers the bin has sent or found
    private record History(String inputs, int settled, List<Answer> sink) {}

    @ParameterizedTest
    @EnumSource
    void eachSurvivingInputHasOneStandingAnswer(Job job) {
        Set<History> histories = Set.of(new History("abc", 3, job.answers("abc")));
        for (int accident = 0; accident < 3; accident++) {
            Set<History> damaged = new HashSet<>();
            histories.forEach(history -> damaged.addAll(accidents(job, history)));
            Set<History> next = new HashSet<>();
            damaged.forEach(history -> next.addAll(replays(job, history)));
            histories = next;
        }
        assertThat(histories).hasSizeGreaterThan(1_000);
    }

    private static List<History> accidents(Job job, History before) {
        List<History> all = new ArrayList<>();
        for (int inputs = 0; inputs <= before.inputs().length(); inputs++) {
            String left = before.inputs().substring(0, inputs);
            for (int records = 0; records <= before.sink().size(); records++) {
                List<Answer> sink = List.copyOf(before.sink().subList(0, records));
                all.add(new History(left, 0, sink));
                // A producer sends a lost input again, or a new one.
                for (String late : List.of("b", "c", "d")) {
                    if (!left.contains(late)) {
                        all.add(new History(left + late, 0, sink));
                        if (before.settled() == before.inputs().length()) {
                            Answer stale = job.answers(before.inputs() + late).getLast();
                            all.add(new History(left + late, 0, join(sink, List.of(stale))));
                        }
                    }
                }
            }
        }
        return all;
    }

    /// Checks the replay with a takeover at each place, and returns what is there at each.
    private static List<History> replays(Job job, History damaged) {
        List<Answer> due = job.answers(damaged.inputs());
        List<Answer> sent = sentByNewOwner(damaged.sink(), List.of(), due);
        assertThat(lastOfEachOrdinal(join(damaged.sink(), sent))
                        .headMap(due.size())
                        .values())
                .as("what stands after %s", damaged)
                .containsExactlyElementsOf(due.stream().map(Answer::value).toList());
        List<Integer> ordinals =
                join(damaged.sink(), sent).stream().map(Answer::ordinal).toList();
        assertThat(due.stream().map(answer -> ordinals.lastIndexOf(answer.ordinal())))
                .as("the order after %s", damaged)
                .isSorted();
        assertThat(sent)
                .as("the repeats that the order does not need after %s", damaged)
                .noneMatch(answer ->
                        answer.value().equals(lastOfEachOrdinal(damaged.sink()).get(answer.ordinal()))
                                && ordinals.subList(0, damaged.sink().size()).lastIndexOf(answer.ordinal())
                                        > ordinals.lastIndexOf(answer.ordinal() - 1));
        List<History> all = new ArrayList<>();
        for (int settled = 0; settled <= due.size(); settled++) {
            List<Answer> early =
                    sent.stream().filter(due.subList(0, settled)::contains).toList();
            assertThat(join(early, sentByNewOwner(damaged.sink(), early, due.subList(settled, due.size()))))
                    .as("the output with a takeover at %d after %s", settled, damaged)
                    .isEqualTo(sent);
            all.add(new History(damaged.inputs(), settled, join(damaged.sink(), early)));
        }
        return all;
    }

    private static SortedMap<Integer, String> lastOfEachOrdinal(List<Answer> sink) {
        TreeMap<Integer, String> last = new TreeMap<>();
        sink.forEach(answer -> last.put(answer.ordinal(), answer.value()));
        return last;
    }

    private static List<Answer> sentByNewOwner(List<Answer> doubted, List<Answer> since, List<Answer> replay) {
        MemoryLog log = new MemoryLog(new MemoryLog.Topics(), 1, new WorkerRig.Time());
        Appender sink = log.appender(new Partition("out", 0));
        for (Answer answer : join(doubted, since)) {
            ByteWriter position = new ByteWriter();
            OutputPosition.write(position, 0, 0, 1, answer.ordinal(), 0, answer.digest());
            sink.append(
                    new Slice(),
                    outputOf(answer).value,
                    new Header(OutputPosition.HEADER, Slice.of(position.toArray())));
        }
        List<Answer> sent = new ArrayList<>();
        try (OutputInDoubt doubt = OutputInDoubtTest.doubt(
                log,
                doubted.size(),
                (_, _, output) -> sent.add(
                        new Answer((int) output.ordinal, new String(output.value.toArray(), UTF_8), output.digest)))) {
            replay.forEach(answer -> doubt.offer(0, 2, outputOf(answer)));
            while (doubt.isWaiting()) {
                assertThat(doubt.advance(1_000)).isTrue();
            }
        }
        return sent;
    }

    private static Output outputOf(Answer answer) {
        byte[] value = answer.value().getBytes(UTF_8);
        Output output = new Output();
        output.ordinal = answer.ordinal();
        output.digest = answer.digest();
        output.value.set(value, 0, value.length);
        return output;
    }

    private static List<Answer> join(List<Answer> first, List<Answer> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
