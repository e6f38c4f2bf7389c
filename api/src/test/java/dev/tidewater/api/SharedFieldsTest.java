package dev.tidewater.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedFieldsTest {
    record Pages(List<String> all, List<String> current) {}

    @Test
    @KnownBug(id = "stern-2", failsWith = "the list that two fields shared")
    void twoFieldsStillShareTheirListInACopy() {
        List<String> shared = new ArrayList<>(List.of("home"));
        Pages copy = Copies.by(Codecs.json(Pages.class)).apply(new Pages(shared, shared));
        assertThat(copy.all()).containsExactly("home");

        copy.current().add("cart");

        assertThat(copy.all()).as("the list that two fields shared").containsExactly("home", "cart");
    }
}
