package dev.tidewater.api;

import static dev.tidewater.api.Jsons.formerly;
import static dev.tidewater.api.Jsons.read;
import static dev.tidewater.api.Jsons.toleratedFlaws;
import static dev.tidewater.api.Jsons.written;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/// JSON loses no field of a subclass, and neither shows nor silently drops one that Jackson does not see.
@SuppressWarnings({"unused", "NullableOptional", "EffectivelyPrivate"}) // Jackson uses them.
class JsonFieldsTest {
    static class Alert {
        public String vehicle = "v2";
    }

    static final class Speeding extends Alert {
        public int kph = 137;
    }

    static final class Towed extends Alert {
        private String yard = "north";
    }

    record Report(Alert alert) {}

    sealed interface Booking {}

    record Charge(long cents) implements Booking {}

    static final class Order {
        private final long cents;
        private long discount;

        @JsonCreator
        Order(@JsonProperty("cents") long cents) {
            this.cents = cents;
        }
    }

    sealed interface Paper {}

    static final class Invoice implements Paper {
        private long cents = 700;
        private final Object lock = new Object();

        public boolean isFree() {
            return cents == 0;
        }

        public long getEuros() {
            return cents / 100;
        }
    }

    static final class Renamed {
        private long mCents;
        private boolean isOpen;
        private final List<String> all = new ArrayList<>();
        private long atMs;

        @JsonCreator
        Renamed(@JsonProperty("cents") long cents, @JsonProperty("tags") List<String> tags) {
            mCents = cents;
            all.addAll(tags);
        }

        public long getCents() {
            return mCents;
        }

        public List<String> getTags() {
            return List.copyOf(all);
        }

        public boolean isOpen() {
            return isOpen;
        }

        public void setOpen(boolean open) {
            isOpen = open;
        }

        public Instant getAt() {
            return Instant.ofEpochMilli(atMs);
        }

        public void setAt(Instant at) {
            atMs = at.toEpochMilli();
        }
    }

    static final class Route extends ArrayList<String> {
        long metres;
    }

    static final class Shop {
        public String name = "a";
        private int branch;

        @JsonCreator
        Shop(@JsonProperty("name") String name) {
            this.name = name;
        }

        public boolean isMain() {
            return true;
        }

        public void setMain(boolean main) {}
    }

    static final class Coupons {
        public @Nullable Optional<String> coupon;
        public @Nullable OptionalLong points;
        public Optional<String> currency = Optional.of("EUR");
    }

    record Cached(String id, @JsonIgnore int hash) {}

    @Test
    void aSinkWritesEachValueByItsOwnClass() {
        assertThat(written(Alert.class, new Speeding())).isEqualTo("{'kph':137,'vehicle':'v2'}");
        assertThat(written(Booking.class, new Charge(5))).isEqualTo("{'cents':5}");
        assertThat(written(Report.class, new Report(new Speeding()))).isEqualTo("{'alert':{'kph':137,'vehicle':'v2'}}");
        assertThat(formerly(() -> written(Alert.class, new Speeding()))).isEqualTo("{'vehicle':'v2'}");
    }

    @Test
    void aKeyKeepsItsBytesOrIsRefused() {
        Shop branch = new Shop("a");
        branch.branch = 2;

        assertThat(written(Use.KEY, Report.class, new Report(new Alert()))).isEqualTo("{'alert':{'vehicle':'v2'}}");
        assertThat(written(Use.KEY, Shop.class, new Shop("a"))).isEqualTo("{'main':true,'name':'a'}");
        assertThatIllegalArgumentException().isThrownBy(() -> written(Use.KEY, Shop.class, branch));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> written(Use.KEY, Alert.class, new Speeding()))
                .withMessageContaining("another key");
        assertThatIllegalArgumentException().isThrownBy(() -> written(Use.KEY, Report.class, new Report(new Towed())));
    }

    @Test
    void anUnseenFieldRefusesANewJob() {
        assertThat(toleratedFlaws(Use.SOURCE, Order.class))
                .singleElement()
                .asString()
                .contains("never set [discount]");
        assertThat(toleratedFlaws(Use.SINK, Invoice.class))
                .singleElement()
                .asString()
                .contains("drop [cents, lock]");
        assertThat(toleratedFlaws(Use.SINK, Paper.class))
                .singleElement()
                .asString()
                .contains("drop [cents, lock]");
        assertThat(toleratedFlaws(Use.SINK, Route.class))
                .singleElement()
                .asString()
                .contains("drop [metres]");
        assertThat(toleratedFlaws(Use.SOURCE, Cached.class))
                .singleElement()
                .asString()
                .contains("ignores hash");
    }

    @Test
    void noInputSetsAnUnseenField() {
        assertThat(read(Order.class, "{'cents':1000,'discount':300}").discount).isZero();
    }

    static final class Counting extends Alert {
        private final LongAdder count = new LongAdder();
    }

    @Test
    void anUnseenFieldOfASubclassRejectsTheValue() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> written(Alert.class, new Counting()))
                .withMessageContaining("drop [count]");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> written(Report.class, new Report(new Towed())))
                .withMessageContaining("drop [yard]")
                .withMessageNotContaining("north");
    }

    @Test
    void aFieldBehindAPropertyOfAnotherNameIsSeen() {
        String json = "{'at':'2027-01-08T00:00:00Z','cents':5,'open':true,'tags':['a']}";

        assertThat(toleratedFlaws(Use.KEY, Renamed.class)).isEmpty();
        assertThat(written(Renamed.class, read(Renamed.class, json))).isEqualTo(json);
    }

    @Test
    void aListWithAFieldOfItsOwnIsRefusedOnceThatIsSet() {
        Route route = new Route();
        route.add("a");
        assertThat(written(Route.class, route)).isEqualTo("['a']");

        route.metres = 5;
        assertThatIllegalArgumentException()
                .isThrownBy(() -> written(Route.class, route))
                .withMessageContaining("drop [metres]");
    }

    @Test
    void aMissingOptionalIsEmptyInAClassToo() {
        Coupons none = read(Coupons.class, "{}");

        assertThat(none.coupon).isEmpty();
        assertThat(none.points).isEmpty();
        assertThat(none.currency).contains("EUR");
        assertThat(read(Coupons.class, "{'coupon':'x'}").coupon).contains("x");
        assertThat(formerly(() -> read(Coupons.class, "{}")).coupon).isNull();
    }
}
