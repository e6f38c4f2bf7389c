package dev.tidewater.api;

import static dev.tidewater.api.Jsons.formerly;
import static dev.tidewater.api.Jsons.read;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.StateHistory;
import dev.tidewater.internal.graph.StoredJson;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/// Fields that an upgrade adds to what Tidewater 0.1.0 stored, and to records that check their values.
@SuppressWarnings("NullableOptional")
class AddedFieldsTest {
    record Account(long cents) {}

    record Priced(
            long cents,
            @Default("EUR") String currency,
            @Default("500") long limit) {}

    static final class Customer {
        public List<Priced> accounts = List.of();

        @Default("gold")
        public @Nullable String tier;

        public @Nullable Optional<String> note;
    }

    record Iban(String text) {}

    record Noted(String text, long cents, Optional<String> note, Optional<String> owner) {
        Noted {
            requireNonNull(note, "note");
            if (!text.startsWith("DE") || owner.isEmpty()) {
                throw new IllegalArgumentException();
            }
        }
    }

    @Test
    void storedJsonGetsDefaultsAtEveryDepth() {
        String json = "{'accounts':[{'cents':100},{'cents':5,'currency':'USD','limit':0}]}";
        Customer customer = read(Use.STORED, Customer.class, json);

        assertThat(customer.accounts).containsExactly(new Priced(100, "EUR", 500), new Priced(5, "USD", 0));
        assertThat(customer.tier).isEqualTo("gold");
        assertThat(customer.note).isEmpty();
        assertThat(read(Use.STORED, Customer.class, "{'tier':null}").tier).isNull();
        assertThat(formerly(() -> read(Use.STORED, Customer.class, "{}")).tier).isNull();
    }

    @Test
    void aDefaultPassesOnlyUnderRulesThatApplyIt() {
        Supplier<List<String>> obstacles = () ->
                StoredJson.obstacles(Jobs.holding(Codecs.json(Account.class)), Jobs.holding(Codecs.json(Priced.class)));

        assertThat(obstacles.get()).isEmpty();
        assertThat(formerly(obstacles)).hasSize(2);
    }

    static final class OpenAccount {
        long cents = 5;
    }

    record Empty() {}

    @Test
    void aRestoredJobInheritsThatItsValuesMayLackAField() {
        Graph open = Jobs.holding(Codecs.json(OpenAccount.class));
        Graph strict = Jobs.holding(Codecs.json(Account.class));
        StateHistory grown =
                new StateHistory(open, () -> List.of(Jobs.holding(Codecs.json(Empty.class)), open), _ -> false);
        StateHistory restored = new StateHistory(open, () -> List.of(open), grown.mixed(Set.of())::contains);
        StateHistory emptied = new StateHistory(open, () -> List.of(open), grown.mixed(Set.of("p"))::contains);

        assertThat(restored.obstaclesTo(strict, Set.of()))
                .singleElement()
                .asString()
                .contains("has come to need cents");
        assertThat(restored.mixed(Set.of())).containsExactly("p/s");
        assertThat(emptied.obstaclesTo(strict, Set.of())).isEmpty();
        assertThat(emptied.mixed(Set.of())).isEmpty();
    }

    @Test
    void aRecordThatRefusesAllSamplesGainsOnlyAnOptionalThatItDoesNotLookInto() {
        assertThat(Jobs.obstacles(Jobs.holding(Codecs.json(Iban.class)), Jobs.holding(Codecs.json(Noted.class))))
                .satisfiesExactly(
                        obstacle -> assertThat(obstacle).contains("gained cents"),
                        obstacle -> assertThat(obstacle).contains("gained owner"));
    }
}
