package dev.tidewater.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.tidewater.api.graph.Rules;
import dev.tidewater.testing.KnownBug;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;

/// Classes for which a new job is refused, and with which an existing one goes on.
class ToleratedFlawsTest {
    record Dice(@JsonIgnore Random random) {}

    record Tags(LinkedHashSet<String> all) {}

    static final class Guarded {
        @JsonIgnore
        final Lock lock = new ReentrantLock();

        @JsonIgnore
        final Logger log = Logger.getLogger("guarded");

        long count;
    }

    static final class Counted {
        @JsonIgnore
        final LongAdder count = new LongAdder();
    }

    @Test
    void aPutThatWouldLoseAnIgnoredFieldIsRejected() {
        Dice dice = new Dice(new Random(1));
        Counted counted = new Counted();
        counted.count.add(3);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> stored(Dice.class, dice))
                .withMessageContaining("field 'random' of Dice");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> stored(Counted.class, counted))
                .withMessageContaining("field 'count' of Counted");
        assertThat(Rules.during(3, () -> stored(Dice.class, dice)).random()).isNull();
    }

    @Test
    void anIgnoredFieldThatLosesNothingIsLeftOut() {
        Guarded guarded = new Guarded();
        guarded.count = 3;

        assertThat(stored(Guarded.class, guarded).count).isEqualTo(3);
        assertThat(stored(Dice.class, new Dice(null)).random()).isNull();
    }

    private static <T> T stored(Class<T> type, T value) {
        Codec<T> codec = Codecs.json(type).forUse(Use.STORED);
        return Codecs.decode(codec, Codecs.encode(codec, value));
    }

    @Test
    @KnownBug(id = "jobs-25", failsWith = "the bytes of equal keys")
    void equalKeysWithLinkedSetsHaveEqualBytes() {
        Codec<Tags> codec = Codecs.json(Tags.class).forUse(Use.KEY);
        Tags one = new Tags(new LinkedHashSet<>(List.of("a", "b")));
        Tags other = new Tags(new LinkedHashSet<>(List.of("b", "a")));

        assertThat(one).isEqualTo(other);
        assertThat(Codecs.encode(codec, one)).as("the bytes of equal keys").isEqualTo(Codecs.encode(codec, other));
    }
}
