package dev.tidewater.examples.payments;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatException;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.StateWriter;
import dev.tidewater.api.ValueState;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// The manual's table reads a file as spreadsheets and people write it, or else fails.
class BalancesTest {
    static final class Bank {
        static final ValueState<Long> BALANCE = new ValueState<>("balance", Codecs.longs());

        private Bank() {}
    }

    /// Notes the value that is put for each key.
    private record Notes(Map<Object, Object> values) implements StateWriter {
        @Override
        @SuppressWarnings("unchecked") // A proxy has no type arguments.
        public <K> void write(String operator, K key, Consumer<Context<K, Void>> writer) {
            writer.accept((Context<K, Void>) Proxy.newProxyInstance(
                    Context.class.getClassLoader(),
                    new Class<?>[] {Context.class},
                    (_, _, arguments) -> values.put(key, arguments[1])));
        }

        @Override
        public <K> List<Saved<K>> take(String operator, Predicate<K> which) {
            return List.of();
        }
    }

    @TempDir
    private Path dir;

    @Test
    void theManualShowsThisCode() throws IOException {
        String code = Files.readString(Path.of("src/test/java/dev/tidewater/examples/payments/Balances.java"));

        assertThat(ManualTest.squeeze(Files.readString(Path.of("../../docs/restoring.md"))))
                .contains(ManualTest.squeeze(code.substring(code.indexOf("public class"))));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "anna,1450\nzoë,7\n",
                "\uFEFFanna,1450\r\nzoë,7\r\n\r\n",
                "\"anna\",\"1450\"\n\"zoë\",\"7\"",
                " anna , 1450\n\"zoë\" , 7 \n"
            })
    void marksQuotesAndPaddingAreNoPartOfAKey(String text) throws IOException {
        assertThat(read(text.getBytes(UTF_8))).isEqualTo(Map.of("anna", 1450L, "zoë", 7L));
    }

    @ParameterizedTest
    @ValueSource(strings = {"anna;1450", "anna,1,450", "account,balance\nanna,1450", "zoë,7"})
    void otherSeparatorsHeadingsAndEncodingsFail(String text) {
        assertThatException().isThrownBy(() -> read(text.getBytes(ISO_8859_1)));
    }

    private Map<Object, Object> read(byte[] file) throws IOException {
        Notes notes = new Notes(new HashMap<>());
        new Balances()
                .writeTo(
                        notes,
                        List.of(Files.write(dir.resolve("balances.csv"), file).toString()));
        return notes.values();
    }
}
