package dev.tidewater.api;

import static dev.tidewater.api.Jobs.holding;
import static dev.tidewater.api.Jobs.obstacles;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.protobuf.StringValue;
import dev.tidewater.api.graph.Graph;
import dev.tidewater.api.graph.Rules;
import dev.tidewater.testing.KnownBug;
import java.util.Calendar;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/// With the fourth rules a job of 0.1.0 leaves its lossy codecs, and keeps what it has stored.
class FirstEditionTest {
    static final class Mean {
        public long sum;
        private long count;
        public LinkedHashSet<String> recent = new LinkedHashSet<>();
    }

    @Test
    void stateChangesOverWhenItIsNextPut() {
        Codec<Mean> before = codec(3, Mean.class, Use.STORED);
        Codec<Mean> after = codec(Rules.FOURTH, Mean.class, Use.STORED);
        Mean mean = Codecs.decode(after, "{\"recent\":[\"b\"],\"sum\":60}".getBytes(UTF_8));
        mean.count = 3;
        mean.recent.add("a");
        for (Codec<Mean> reader : List.of(after, before)) {
            Mean back = Codecs.decode(reader, Codecs.encode(after, mean));
            assertThat(back.sum / back.count).isEqualTo(20);
            assertThat(back.recent).containsExactly("b", "a");
        }
        assertThat(Codecs.encode(before, mean)).asString(UTF_8).isEqualTo("{\"recent\":[\"a\",\"b\"],\"sum\":60}");
    }

    static final class Renamed {
        public long sum;

        @SuppressWarnings("UnusedVariable")
        private long number;

        public LinkedHashSet<String> recent = new LinkedHashSet<>();
    }

    @Test
    void anUpgradeMustFitTheFieldsToo() {
        Graph old = FirstEdition.under(3, () -> holding(Codecs.json(Mean.class)));
        assertThat(obstacles(old, FirstEdition.under(Rules.FOURTH, () -> holding(Codecs.json(Mean.class)))))
                .isEmpty();
        assertThat(obstacles(old, FirstEdition.under(Rules.FOURTH, () -> holding(Codecs.json(Renamed.class)))))
                .anyMatch(obstacle -> obstacle.contains("has lost count"));
    }

    static final class Packed {
        private transient long bits;

        public long getBits() {
            return bits;
        }

        public void setBits(long bits) {
            this.bits = bits;
        }
    }

    @Test
    void aTransientFieldThatTheJsonKeptIsStillKept() {
        Codec<Packed> codec = codec(Rules.FOURTH, Packed.class, Use.STORED);
        Packed packed = new Packed();
        packed.setBits(5);
        assertThat(Codecs.decode(codec, Codecs.encode(codec, packed)).getBits()).isEqualTo(5);
    }

    static final class Basket {
        private List<Long> items = List.of();
        private transient long total;

        public List<Long> getItems() {
            return items;
        }

        public void setItems(List<Long> items) {
            this.items = items;
            total = items.stream().mapToLong(Long::longValue).sum();
        }
    }

    @Test
    void aSetterStillWorksOutATransientField() {
        Codec<Basket> codec = codec(Rules.FOURTH, Basket.class, Use.STORED);
        Basket basket = Codecs.decode(codec, "{\"items\":[10,20]}".getBytes(UTF_8));
        assertThat(Codecs.decode(codec, Codecs.encode(codec, basket)).total).isEqualTo(30);
    }

    static final class Tags {
        private Set<String> names = Set.of();

        public Set<String> getNames() {
            return names;
        }

        public void setNames(Set<String> all) {
            names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
            names.addAll(all);
        }
    }

    @Test
    @KnownBug(id = "final-3", failsWith = "comparator cannot be stored")
    void aSetWhoseClassGivesItAComparatorIsStillKept() {
        Codec<Tags> codec = codec(Rules.FOURTH, Tags.class, Use.STORED);
        Tags tags = Codecs.decode(codec, "{\"names\":[\"a\",\"B\"]}".getBytes(UTF_8));
        assertThat(Codecs.decode(codec, Codecs.encode(codec, tags)).getNames()).containsExactly("a", "B");
    }

    static final class Word {
        public String text = "";
        transient int position;
    }

    static final class Sentence {
        public final List<Word> words;

        @JsonCreator
        Sentence(@JsonProperty("words") List<Word> words) {
            this.words = words;
            for (int i = 0; i < words.size(); i++) {
                words.get(i).position = i + 1;
            }
        }
    }

    @Test
    void aCreatorStillWorksOutATransientFieldOfAnotherClass() {
        Codec<Sentence> codec = codec(Rules.FOURTH, Sentence.class, Use.STORED);
        Sentence sentence = new Sentence(List.of(new Word(), new Word()));
        assertThat(Codecs.decode(codec, Codecs.encode(codec, sentence)).words)
                .extracting(word -> word.position)
                .containsExactly(1, 2);
    }

    static final class Cached {
        transient String shown = "";
        public long sum;
        long count;
    }

    @Test
    void aClassWithATransientFieldRejectsAPutThatWouldLoseAnother() {
        Codec<Cached> codec = codec(Rules.FOURTH, Cached.class, Use.STORED);
        Cached cached = new Cached();
        cached.shown = "0";
        assertThat(Codecs.decode(codec, Codecs.encode(codec, cached)).shown).isEmpty();
        cached.count = 3;
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Codecs.encode(codec, cached))
                .withMessageContaining("field 'count' of Cached");
    }

    record Level(byte level, LinkedHashSet<String> recent) {}

    @Test
    void sourcesAndSinksBecomeExactAndKeysKeepTheirBytes() {
        byte[] tooHigh = "{\"level\":200}".getBytes(UTF_8);
        assertThat(Codecs.decode(codec(3, Level.class, Use.SOURCE), tooHigh).level)
                .isEqualTo((byte) -56);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Codecs.decode(codec(Rules.FOURTH, Level.class, Use.SOURCE), tooHigh));
        Level level = new Level((byte) 1, new LinkedHashSet<>(List.of("b", "a")));
        assertThat(Codecs.encode(codec(Rules.FOURTH, Level.class, Use.SINK), level))
                .asString(UTF_8)
                .contains("[\"b\",\"a\"]");
        assertThat(Codecs.encode(codec(Rules.FOURTH, Level.class, Use.KEY), level))
                .asString(UTF_8)
                .contains("[\"a\",\"b\"]");
        Codec<StringValue> text =
                FirstEdition.under(Rules.FOURTH, () -> Codecs.protobuf(StringValue.getDefaultInstance()));
        assertThatIllegalArgumentException().isThrownBy(() -> Codecs.encode(text, StringValue.of("\ud800")));
    }

    static final class Dated {
        public Calendar since;
        private long count;
    }

    record Diary(Map<String, List<Dated>> pages) {}

    @Test
    void aClassThatHasToStayJsonRejectsAPutThatWouldLoseAField() {
        Dated dated = new Dated();
        dated.since = Calendar.getInstance();
        Diary diary = new Diary(Map.of("a", List.of(dated)));
        Codec<Diary> before = codec(3, Diary.class, Use.STORED);
        Codec<Diary> after = codec(Rules.FOURTH, Diary.class, Use.STORED);
        assertThat(Codecs.encode(after, diary)).isEqualTo(Codecs.encode(before, diary));

        dated.count = 3;

        assertThatIllegalArgumentException()
                .isThrownBy(() -> Codecs.encode(after, diary))
                .withMessageContaining("field 'count' of Dated");
        assertThat(Codecs.decode(after, Codecs.encode(before, diary)).pages.get("a"))
                .allMatch(back -> back.count == 0);
    }

    record Visits(Calendar since, LinkedHashSet<String> recent) {}

    @Test
    @KnownBug(id = "K1-9", failsWith = "the order of the linked set")
    void aClassThatHasToStayJsonKeepsItsOrder() {
        Codec<Visits> codec = codec(Rules.FOURTH, Visits.class, Use.STORED);
        Visits visits = new Visits(null, new LinkedHashSet<>(List.of("b", "a")));
        assertThat(Codecs.decode(codec, Codecs.encode(codec, visits)).recent)
                .as("the order of the linked set")
                .containsExactly("b", "a");
    }

    private static <T> Codec<T> codec(int rules, Class<T> type, Use use) {
        return FirstEdition.under(rules, () -> Codecs.json(type)).forUse(use);
    }
}
