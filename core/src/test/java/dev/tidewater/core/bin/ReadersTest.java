package dev.tidewater.core.bin;

import static java.time.Duration.ofMillis;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.Windows;
import dev.tidewater.core.bin.OneBin.Event;
import dev.tidewater.core.log.Slice;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadersTest {
    static final class Tariff {
        private String label = "";

        String label() {
            if (label.isEmpty()) {
                label = "peak";
            }
            return label;
        }
    }

    record Trip(StringBuilder notes, Tariff tariff) {}

    @Test
    void aConstantThatFillsAFieldOnDemandKeepsItsIdentity() {
        Tariff peak = new Tariff();
        Tariff night = new Tariff();
        Map<Tariff, Tariff> following = Map.of(peak, night);
        Map<Tariff, String> rates = Map.of(night, "10");
        OneBin one = new OneBin(0, 1 << 20, in -> {
            var trips = in.map(id -> new Trip(new StringBuilder(id), peak));
            trips.map(trip -> trip.notes.append(trip.tariff.label()).toString()).sink("labels", Codecs.strings());
            var next = trips.map(trip -> new Trip(trip.notes, requireNonNull(following.get(trip.tariff))));
            next.map(trip -> trip.tariff.label()).sink("next", Codecs.strings());
            next.map(trip -> trip.notes + rates.getOrDefault(trip.tariff, "0")).sink("bills", Codecs.strings());
        });
        one.applyInTurn(Event.of(1, "k", "a"));
        assertThat(one.outputs.stream().flatMap(List::stream))
                .containsExactlyInAnyOrder("1 k=apeak", "1 k=peak", "1 k=a10");
    }

    @Test
    void andSoItDoesInEachRunningWindow() {
        Tariff peak = new Tariff();
        Map<Tariff, String> rates = Map.of(peak, "30");
        Aggregate<Trip, String> bills = Aggregate.merging(
                Codecs.strings(), trip -> trip.tariff.label() + rates.get(trip.tariff), String::concat);
        OneBin one = new OneBin(
                0,
                1 << 20,
                in -> in.map(id -> new Trip(new StringBuilder(id), peak))
                        .runningWindow("w", Windows.sliding(ofMillis(20), ofMillis(10)), ofMillis(1), bills)
                        .results()
                        .map(bill -> bill.value())
                        .sink("bills", Codecs.strings()));
        one.applyInTurn(Event.of(1, "k", "a"));
        one.applyInTurn(Event.of(40, "k", "b"));
        assertThat(one.outputs.stream().flatMap(List::stream)).containsExactly("10 k=peak30", "20 k=peak30");
    }

    private record Emitting<T>(BiConsumer<String, Consumer<T>> body) implements KeyedFunction<String, String, T> {
        @Override
        public List<State> states() {
            return List.of();
        }

        @Override
        public void onEvent(String value, Context<String, T> context) {
            body.accept(value, context::emit);
        }
    }

    /// What all sinks and the rejects get for two events.
    private static List<String> outputsOf(Consumer<KeyedStream<String, String>> operators) {
        OneBin one = new OneBin(0, 1 << 20, operators);
        one.applyInTurn(Event.of(1, "k", "a"));
        one.applyInTurn(Event.of(2, "k", "b"));
        return one.outputs.stream().flatMap(List::stream).toList();
    }

    @Test
    void aFunctionKeepsWhatItEmitsAndItsReadersKeepItsConstants() {
        Tariff peak = new Tariff();
        Map<Tariff, String> rates = Map.of(peak, "30");
        var twice = new Emitting<Trip>((id, emit) -> {
            Trip trip = new Trip(new StringBuilder(id), peak);
            emit.accept(trip);
            trip.notes.append("+");
            emit.accept(trip);
        });

        assertThat(outputsOf(in -> in.process("twice", twice)
                        .map(trip -> trip.notes.append(trip.tariff.label()) + rates.getOrDefault(trip.tariff, "0"))
                        .sink("bills", Codecs.strings())))
                .containsExactly("1 k=apeak30", "1 k=a+peak30", "2 k=bpeak30", "2 k=b+peak30");
    }

    @Test
    void aFunctionNeverGoesOnWithAValueThatItsReaderChanged() {
        var prefixes = new Emitting<StringBuilder>((id, emit) -> {
            for (var text = new StringBuilder(id + id); !text.isEmpty(); text.setLength(text.length() - 1)) {
                emit.accept(text);
            }
        });

        assertThat(outputsOf(in -> in.process("prefixes", prefixes)
                        .map(text -> text.append("!").toString())
                        .sink("out", Codecs.strings())))
                .containsExactly("1 k=aa!", "1 k=a!", "2 k=bb!", "2 k=b!");
    }

    /// Its values are views of the bytes that it is given.
    private record Views(String type) implements Codec<Slice> {
        @Override
        public void encode(Slice value, ByteWriter out) {
            value.copyTo(out);
        }

        @Override
        public Slice decode(byte[] bytes, int offset, int length) {
            return Slice.of(borrow(bytes, offset, length).toArray());
        }

        @Override
        public Slice borrow(byte[] bytes, int offset, int length) {
            return new Slice().set(bytes, offset, length);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theEnginesOwnBufferIsNotTakenForAConstant(boolean isGuardedOnlyLater) {
        ValueState<Slice> last = new ValueState<>("last", new Views("bytes"));
        var stored = new KeyedFunction<String, String, Slice>() {
            @Override
            public List<State> states() {
                return List.of(last);
            }

            @Override
            public void onEvent(String value, Context<String, Slice> context) {
                context.put(last, Slice.of(new byte[] {7}));
                context.emit(requireNonNull(context.get(last)));
            }
        };

        assertThat(outputsOf(in -> {
                    var emitted = in.process("stored", stored);
                    var views = isGuardedOnlyLater ? emitted.unguarded().map(view -> view) : emitted;
                    for (String reader : List.of("x", "y")) {
                        views.map(view -> reader + view.array()[view.offset()]++)
                                .sink(reader, Codecs.strings());
                    }
                }))
                .containsExactly("1 k=x7", "2 k=x7", "1 k=y7", "2 k=y7");
    }

    @Test
    void anIteratorIsSharedOnlyByAnUnguardedStream() {
        Consumer<KeyedStream<String, Iterator<String>>> readers = words -> {
            words.map(Iterator::next).sink("first", Codecs.strings());
            words.map(Iterator::next).sink("second", Codecs.strings());
        };
        Function<String, Iterator<String>> both = id -> List.of(id + 1, id + 2).iterator();

        assertThat(outputsOf(in -> readers.accept(in.map(both))))
                .as("the rejects")
                .containsExactly("1 k=a", "2 k=b");
        assertThat(outputsOf(in -> readers.accept(in.map(both).unguarded())))
                .containsExactly("1 k=a1", "2 k=b1", "1 k=a2", "2 k=b2");
    }

    @Test
    void eachReaderOfAStreamGetsTheValueAsItWasMade() {
        OneBin one = new OneBin(0, 1 << 20, in -> {
            var texts = in.map(StringBuilder::new);
            for (String reader : List.of("x", "y", "z")) {
                texts.map(text -> text.append(reader).toString()).sink(reader, Codecs.strings());
            }
        });
        one.applyInTurn(Event.of(1, "k", "a"));
        assertThat(one.outputs.stream().flatMap(List::stream)).containsExactly("1 k=ax", "1 k=ay", "1 k=az");
    }
}
