package dev.tidewater.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.GraphChange;
import dev.tidewater.internal.graph.HiddenFields;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A job from before 0.6.0 neither publishes a field that its class hides, nor drops it in silence.
@SuppressWarnings({"unused", "EffectivelyPrivate"}) // Jackson uses them.
class HiddenFieldsTest {
    static final class Card {
        private long number;

        public long getEnding() {
            return number % 100;
        }
    }

    static final class Settled {
        @JsonIgnore
        private long number;

        public long getEnding() {
            return number % 100;
        }
    }

    private static <T> Graph writing(Class<T> type, T value) {
        return Jobs.graph(flow -> Jobs.in(flow).map(_ -> value).sink("out", Codecs.json(type)));
    }

    @Test
    void aDeclaredOneIsAProblemAndRefusesEachUpgradeThatKeepsIt() {
        Graph old = writing(Card.class, new Card());

        assertThat(new HiddenFields(old).problems()).singleElement().asString().contains("sink out", "[number]");
        assertThat(new GraphChange(old, old, Set.of()).refusal(Set::of))
                .get()
                .asString()
                .contains("[number]", "@JsonIgnore");
        assertThat(new GraphChange(old, writing(Settled.class, new Settled()), Set.of()).refusal(Set::of))
                .isEmpty();
    }

    @Test
    void aSubclassIsWrittenAsBeforeAndThenNamed(@TempDir Path folder) throws Exception {
        Path source = Files.writeString(folder.resolve("Masked.java"), """
                public class Masked {
                    private String number = "4111111111111234";
                    public String getMasked() { return "****" + number.substring(12); }
                }
                """);
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, "-proc:none", source.toString()))
                .isZero();
        try (URLClassLoader jar = new URLClassLoader(new URL[] {folder.toUri().toURL()})) {
            HiddenFields.tolerateIn(jar);
            Graph plain = writing(Object.class, "");
            HiddenFields hidden = new HiddenFields(new Graph("job", plain.nodes(), Set.of(), jar, plain.rules()));
            assertThat(hidden.problems()).isEmpty();

            assertThat(Jsons.written(
                            Object.class,
                            jar.loadClass("Masked").getConstructor().newInstance()))
                    .isEqualTo("{'masked':'****1234'}");
            assertThat(hidden.problems()).singleElement().asString().contains("[number] of Masked");
        }
    }
}
