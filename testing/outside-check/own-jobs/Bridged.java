import dev.tidewater.api.*;
import java.time.Duration;
import java.util.*;

/// Looks each visit up in a table of addresses, and counts visits in sessions and by the hour.
public final class Bridged implements Job {
    static final Codec<String> TEXT = Codecs.strings();
    static final ValueState<String> ADDRESS = new ValueState<>("address", TEXT);

    static final class Lookup implements KeyedFunction<String, Either<String, String>, String> {
        public List<State> states() {
            return List.of(ADDRESS);
        }

        public void onEvent(Either<String, String> value, Context<String, String> context) {
            switch (value) {
                case Either.Left<String, String>(String address) when address.isEmpty() -> context.remove(ADDRESS);
                case Either.Left<String, String>(String address) -> context.put(ADDRESS, address);
                case Either.Right<String, String>(String visit) -> context.emit(visit + " " + context.get(ADDRESS));
            }
        }
    }

    public String name() {
        return "bridged";
    }

    public void define(Flow flow, Params params) {
        var time = BridgeTime.ownTimestamps(Duration.ofMillis(250), BridgeTime.Late.COUNT_ON_ARRIVAL);
        var addresses = flow.bridge("addresses", TEXT, TEXT, time, key -> "");
        var visits = flow.bridge("visits", TEXT, TEXT, time);
        flow.merge("both", TEXT, addresses.byKey(TEXT), visits.byKey(TEXT)).process("lookup", new Lookup()).sink("found", TEXT);
        visits.sessions("sessions", Duration.ofMinutes(30), Aggregate.count()).map(s -> "" + s.value()).sink("sessions", TEXT);
        visits.window("hours", Windows.tumbling(Duration.ofHours(1)), Aggregate.count())
                .map(hour -> hour.startMs() + " " + hour.value())
                .sink("hours", TEXT);
    }
}
