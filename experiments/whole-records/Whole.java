import dev.tidewater.api.*;
import java.time.*;
import java.util.*;

/// Each value is a number. A multiple of five deletes its row.
public class Whole implements Job {
    static final ValueState<Long> COUNT = new ValueState<>("count", Codecs.longs());

    static class Counting implements KeyedFunction<String, Received<String>, Received<String>> {
        public List<State> states() {
            return List.of(COUNT);
        }

        public void onEvent(Received<String> record, Context<String, Received<String>> context) {
            long count = Objects.requireNonNullElse(context.get(COUNT), 0L) + 1;
            context.put(COUNT, count);
            context.emit(record.with(count + " " + record.value()));
        }
    }

    public String name() {
        return "whole";
    }

    public void define(Flow flow, Params params) {
        var text = Codecs.strings();
        var counted = flow.source("in", text, text).records().process("count", new Counting());
        counted.sink("echo", Received::value, text).headers(Whole::stamped).tombstoneIf(Whole::deletes);
        counted.sink("latest", Received::value, text).headers(Whole::stamped).tombstoneIf(Whole::deletes).compacted();

        flow.keylessBridge("dated", text, BridgeTime.ownTimestamps(Duration.ofSeconds(1), BridgeTime.Late.REJECT))
                .records()
                .sink("owners", Received::value, text)
                .key(record -> record.headers().text("owner"), text)
                .headers(Whole::stamped)
                .tombstoneIf(Whole::deletes)
                .compacted();
        flow.startAt("dated", Instant.ofEpochMilli(Long.parseLong(params.text("from", "0"))));

        flow.keylessBridge("news", text, BridgeTime.arrival()).sink("fresh", text);
        flow.startAtEnd("news");
    }

    static Headers stamped(Received<String> record) {
        return record.headers().with("at", Long.toString(record.timestampMs()));
    }

    static boolean deletes(Received<String> record) {
        return record.value().matches(".*[05]");
    }
}
