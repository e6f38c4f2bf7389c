package dev.tidewater.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.tidewater.internal.graph.CodecFlaws;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.testing.KnownBug;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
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
    void aKeyWithALinkedSetRefusesEveryUpgradeButTheOneToAList() {
        Graph linked = keyedBy(Tags.class);
        assertThatIllegalArgumentException().isThrownBy(() -> CodecFlaws.refuseAny(linked));
        assertThat(Jobs.obstacles(linked, linked))
                .singleElement()
                .asString()
                .contains("would be different keys", "List");
        assertThat(Jobs.obstacles(linked, keyedBy(SortedTags.class))).isNotEmpty();
        assertThat(Jobs.obstacles(linked, keyedBy(ListedTags.class))).isEmpty();
        assertThat(Codecs.encode(
                        Codecs.json(Tags.class).forUse(Use.KEY), new Tags(new LinkedHashSet<>(List.of("b", "a")))))
                .isEqualTo(
                        Codecs.encode(Codecs.json(ListedTags.class).forUse(Use.KEY), new ListedTags(List.of("b", "a"))))
                .asString(UTF_8)
                .isEqualTo("{\"all\":[\"b\",\"a\"]}");
    }

    @Test
    @KnownBug(id = "jobs-25", failsWith = "the bytes of equal keys")
    void equalKeysWithLinkedSetsHaveEqualBytes() {
        assertThat(Jsons.written(Use.KEY, Tags.class, new Tags(new LinkedHashSet<>(List.of("b", "a")))))
                .as("the bytes of equal keys")
                .isEqualTo(Jsons.written(Use.KEY, Tags.class, new Tags(new LinkedHashSet<>(List.of("a", "b")))));
    }

    record ListedTags(List<String> all) {}

    record SortedTags(Set<String> all) {}

    private static <K> Graph keyedBy(Class<K> key) {
        return Jobs.holding(new MapState<>("s", Codecs.json(key), Jobs.TEXT));
    }
}
