package dev.tidewater.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.internal.graph.Rules;
import dev.tidewater.internal.graph.TopicCodecs;
import java.util.List;
import java.util.function.Supplier;

/// Reads and writes JSON as a job's sources, sinks and keys do.
final class Jsons {
    private Jsons() {}

    /// Single quotes stand for double ones, in both directions.
    static <T> T read(Use use, Class<T> type, String json) {
        return Codecs.decode(
                use == Use.SOURCE
                        ? TopicCodecs.ofInput(Codecs.json(type))
                        : Codecs.json(type).forUse(use),
                json.replace('\'', '"').getBytes(UTF_8));
    }

    static <T> T read(Class<T> type, String json) {
        return read(Use.SOURCE, type, json);
    }

    static <T> String written(Use use, Class<T> type, T value) {
        return new String(
                        Codecs.encode(
                                use == Use.SINK
                                        ? TopicCodecs.ofOutput(Codecs.json(type))
                                        : Codecs.json(type).forUse(use),
                                value),
                        UTF_8)
                .replace('"', '\'');
    }

    static <T> String written(Class<T> type, T value) {
        return written(Use.SINK, type, value);
    }

    /// Those that refuse a new job, and with which a running one goes on.
    static List<String> toleratedFlaws(Use use, Class<?> type) {
        List<Form.Flaw> flaws = Codecs.json(type).forUse(use).storedForm().flaws();
        assertThat(flaws).allMatch(Form.Flaw::tolerated);
        return flaws.stream().map(Form.Flaw::text).toList();
    }

    /// What a replay of earlier input gives.
    static <T> T formerly(Supplier<T> use) {
        return Rules.during(Rules.FIFTH, use);
    }
}
