package dev.tidewater.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.tidewater.testing.KnownBug;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/// Classes for which a new job is refused, and with which an existing one goes on.
class ToleratedFlawsTest {
    record Dice(@JsonIgnore Random random) {}

    record Tags(LinkedHashSet<String> all) {}

    @Test
    @KnownBug(id = "jobs-7", failsWith = "the ignored field")
    void anIgnoredFieldComesBackFromState() {
        Codec<Dice> codec = Codecs.json(Dice.class).forUse(Use.STORED);

        Dice read = Codecs.decode(codec, Codecs.encode(codec, new Dice(new Random(1))));

        assertThat(read.random()).as("the ignored field").isNotNull();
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
