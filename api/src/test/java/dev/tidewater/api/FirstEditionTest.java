package dev.tidewater.api;

import static dev.tidewater.api.Jobs.holding;
import static dev.tidewater.api.Jobs.obstacles;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.junit.jupiter.api.Named.named;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.protobuf.StringValue;
import dev.tidewater.api.graph.Graph;
import dev.tidewater.api.graph.Rules;
import dev.tidewater.testing.KnownBug;
import java.util.ArrayDeque;
import java.util.Calendar;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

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
    void aSetWhoseClassGivesItAComparatorIsStillKept() {
        Codec<Tags> codec = codec(Rules.FOURTH, Tags.class, Use.STORED);
        Tags tags = Codecs.decode(codec, "{\"names\":[\"a\",\"B\"]}".getBytes(UTF_8));
        assertThat(Codecs.decode(codec, Codecs.encode(codec, tags)).getNames()).containsExactly("a", "B");
    }

    static final class Player {
        public String name = "";
        public long score;
        long bonus;
    }

    static final class Board {
        private Queue<Player> best = new ArrayDeque<>();
        private Set<String> tags = Set.of();
        public Set<Player> banned = new HashSet<>();
        public Map<String, Long> games = new HashMap<>();
        public Object extra = "";

        public Queue<Player> getBest() {
            return best;
        }

        public void setBest(List<Player> all) {
            best = new PriorityQueue<>(
                    Comparator.<Player>comparingLong(player -> -player.score).thenComparing(player -> player.name));
            best.addAll(all);
        }

        public Set<String> getTags() {
            return tags;
        }

        public void setTags(Set<String> all) {
            tags = new TreeSet<>(Comparator.comparing(tag -> games.getOrDefault(tag, 0L)));
            tags.addAll(all);
        }
    }

    private static Board board() {
        Board board = new Board();
        board.setBest(List.of(player("ana", 1), player("bo", 7)));
        board.banned.addAll(List.of(player("cy", 0), player("di", 0)));
        board.games.putAll(Map.of("go", 2L, "chess", 1L));
        return board;
    }

    private static Player player(String name, long score) {
        Player player = new Player();
        player.name = name;
        player.score = score;
        return player;
    }

    @Test
    void soAreComparatorsThatAreMadeAnewAtEachRead() {
        Codec<Board> codec = codec(Rules.FOURTH, Board.class, Use.STORED);
        Board board = Codecs.decode(codec, Codecs.encode(codec, board()));
        board.best.add(player("ed", 9));
        board.tags.add("go");
        Board back = Codecs.decode(codec, Codecs.encode(codec, board));
        assertThat(Stream.generate(back.best::remove).limit(3).map(player -> player.name))
                .containsExactly("ed", "bo", "ana");
        assertThat(back.banned).extracting(player -> player.name).containsExactlyInAnyOrder("cy", "di");
        assertThat(back.tags).containsExactly("go");
    }

    static Stream<Named<Consumer<Board>>> changesThatJsonWouldLose() {
        return Stream.of(
                named("a private field in a queue", board -> board.best.element().bonus = 1),
                named(
                        "a private field in a set",
                        board -> board.banned.iterator().next().bonus = 1),
                named("a number's class", board -> board.extra = 1L),
                named("a linked set", board -> board.banned = new LinkedHashSet<>(board.banned)),
                named("a linked map's order", board -> {
                    board.games = new LinkedHashMap<>(Map.of("go", 2L));
                    board.games.put("chess", 1L);
                }),
                named("a sorted map", board -> board.games = new TreeMap<>(board.games)),
                named("another comparator", board -> board.tags = new TreeSet<>(Comparator.comparing(String::strip))),
                named("a bound", board -> board.best = new ArrayBlockingQueue<>(1)));
    }

    @ParameterizedTest
    @MethodSource("changesThatJsonWouldLose")
    void aValueThatNeitherWayKeepsIsRejected(Consumer<Board> change) {
        Codec<Board> codec = codec(Rules.FOURTH, Board.class, Use.STORED);
        Board board = board();
        assertThat(Codecs.encode(codec, board)).isEqualTo(Codecs.encode(codec(3, Board.class, Use.STORED), board));
        change.accept(board);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Codecs.encode(codec, board))
                .withMessageContaining("cannot be stored");
    }

    static final class Names {
        public Set<String> all = new HashSet<>();
    }

    @Test
    void aComparatorThatNothingRestoresIsRejected() {
        Names names = new Names();
        names.all = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Codecs.encode(codec(Rules.FOURTH, Names.class, Use.STORED), names))
                .withMessageContaining("comparator cannot be stored");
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

    static final class Team {
        private List<Player> players = List.of();

        @JsonIgnore
        private final Map<String, Player> byName = new HashMap<>();

        public List<Player> getPlayers() {
            return players;
        }

        public void setPlayers(List<Player> all) {
            players = all;
            all.forEach(player -> byName.put(player.name, player));
        }
    }

    @Test
    void anIndexThatASetterBuildsStillPointsIntoItsList() {
        Team team = new Team();
        team.setPlayers(List.of(player("ana", 1)));
        Team back = putAndGet(Team.class, team);
        back.byName.get("ana").score++;
        assertThat(back.players.getFirst().score).isEqualTo(2);
    }

    static final class Match {
        public Player winner;
        private List<Player> players = List.of();

        public List<Player> getPlayers() {
            return players;
        }

        public void setPlayers(List<Player> all) {
            players = all;
        }

        public void setWinner(Player copy) {
            winner = players.stream()
                    .filter(each -> each.name.equals(copy.name))
                    .findFirst()
                    .orElseThrow();
        }
    }

    @Test
    void aSetterStillLinksTwoProperties() {
        Match match = new Match();
        match.setPlayers(List.of(player("ana", 1)));
        match.setWinner(player("ana", 1));
        Match back = putAndGet(Match.class, match);
        assertThat(back.winner).isSameAs(back.players.getFirst());
    }

    record Tier(@JsonValue String code) {
        static final Tier GOLD = new Tier("gold");

        @JsonCreator
        static Tier of(String code) {
            return code.equals("gold") ? GOLD : new Tier(code);
        }
    }

    record Member(Tier tier) {}

    record Grade(String code) {
        static final Grade TOP = new Grade("top");

        @JsonCreator
        static Grade of(@JsonProperty("code") String code) {
            return code.equals("top") ? TOP : new Grade(code);
        }
    }

    @Test
    void aCreatorStillGivesItsConstants() {
        assertThat(putAndGet(Member.class, new Member(Tier.GOLD)).tier).isSameAs(Tier.GOLD);
        assertThat(putAndGet(Grade.class, Grade.TOP)).isSameAs(Grade.TOP);
    }

    static final class Stop {
        public String name = "";

        @JsonIgnore
        Trip trip;
    }

    static final class Trip {
        private List<Stop> stops = List.of();
        public Map<String, Long> visits = new HashMap<>();

        public List<Stop> getStops() {
            return stops;
        }

        public void setStops(List<Stop> all) {
            stops = all;
            all.forEach(stop -> stop.trip = this);
        }
    }

    @Test
    void aSetterStillTellsChildrenTheirParent() {
        Codec<Trip> codec = codec(Rules.FOURTH, Trip.class, Use.STORED);
        Trip trip = Codecs.decode(codec, "{\"stops\":[{},{},{},{},{}]}".getBytes(UTF_8));
        Trip back = putAndGet(Trip.class, trip);
        assertThat(back.stops).hasSize(5).allMatch(stop -> back.equals(stop.trip));
    }

    @Test
    void aMapBesideAParentLinkTakesKeysInAnyOrder() {
        Codec<Trip> codec = codec(Rules.FOURTH, Trip.class, Use.STORED);
        Trip trip = Codecs.decode(codec, "{\"stops\":[{}],\"visits\":{\"tea\":1}}".getBytes(UTF_8));
        trip.visits.put("bread", 2L);
        assertThat(putAndGet(Trip.class, trip).visits).isEqualTo(Map.of("tea", 1L, "bread", 2L));
    }

    @Test
    void aComparatorThatNothingRestoresIsRejectedBesideAParentLinkToo() {
        Trip trip = new Trip();
        trip.setStops(List.of(new Stop()));
        trip.visits = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        assertThatIllegalArgumentException().isThrownBy(() -> putAndGet(Trip.class, trip));
    }

    @Test
    @KnownBug(id = "plain-1", failsWith = "cannot be stored")
    void aMapBesideAComparatorTakesKeysInAnyOrder() {
        Board board = putAndGet(Board.class, board());
        board.games.put("bridge", 3L);
        assertThat(putAndGet(Board.class, board).games).containsOnlyKeys("bridge", "chess", "go");
    }

    static final class Memo {
        public List<Long> all = List.of();
        private long sum = -1;

        long sum() {
            if (sum < 0) {
                sum = all.stream().mapToLong(Long::longValue).sum();
            }
            return sum;
        }
    }

    @Test
    @KnownBug(id = "plain-2", failsWith = "the sum after the release upgrade")
    void aPrivateCacheDoesNotGoStale() {
        Memo memo = new Memo();
        memo.all = List.of(1L);
        assertThat(memo.sum()).isEqualTo(1);
        memo.all = List.of(1L, 2L);
        Codec<Memo> before = codec(3, Memo.class, Use.STORED);
        assertThat(Codecs.decode(before, Codecs.encode(before, memo)).sum()).isEqualTo(3);
        assertThat(putAndGet(Memo.class, memo).sum())
                .as("the sum after the release upgrade")
                .isEqualTo(3);
    }

    @Test
    @KnownBug(id = "plain-2", failsWith = "the order after the release upgrade")
    void aHashedSetComesBackInTheOrderThatItDid() {
        Names names = new Names();
        names.all.addAll(List.of("bread", "milk", "tea"));
        Codec<Names> before = codec(3, Names.class, Use.STORED);
        assertThat(Codecs.decode(before, Codecs.encode(before, names)).all).containsExactly("tea", "bread", "milk");
        assertThat(putAndGet(Names.class, names).all)
                .as("the order after the release upgrade")
                .containsExactly("tea", "bread", "milk");
    }

    static final class Lazy {
        public List<Player> players = List.of();
        Player found;
    }

    @Test
    void aLinkThatTheJsonLeftOutIsNotStoredAsACopy() {
        Lazy lazy = new Lazy();
        lazy.players = List.of(player("ana", 1));
        lazy.found = lazy.players.getFirst();
        assertThatIllegalArgumentException()
                .isThrownBy(() -> putAndGet(Lazy.class, lazy))
                .withMessageContaining("field 'found' of Lazy");
    }

    static final class Plain {
        private Set<String> recent = Set.of();
        private long count;

        public Set<String> getRecent() {
            return recent;
        }

        public void setRecent(Set<String> recent) {
            this.recent = recent;
        }
    }

    static final class Plains {
        public final Map<String, List<Plain>> all;
        public final long since;

        @JsonCreator
        Plains(@JsonProperty("since") long since, @JsonProperty("all") Map<String, List<Plain>> all) {
            this.all = all;
            this.since = since;
        }
    }

    record Shelf(Plains plains) {}

    @Test
    void accessorsThatOnlyCopyDoNotKeepAClassOnJson() {
        Plain plain = new Plain();
        plain.setRecent(new LinkedHashSet<>(List.of("b", "a")));
        plain.count = 3;
        Plain back = putAndGet(Shelf.class, new Shelf(new Plains(1, Map.of("k", List.of(plain)))))
                .plains
                .all
                .get("k")
                .getFirst();
        assertThat(back.recent).containsExactly("b", "a");
        assertThat(back.count).isEqualTo(3);
    }

    private static <T> T putAndGet(Class<T> type, T value) {
        Codec<T> codec = codec(Rules.FOURTH, type, Use.STORED);
        return Codecs.decode(codec, Codecs.encode(codec, value));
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

    @Test
    @KnownBug(id = "K1-9", failsWith = "field 'count' of Dated would not come back")
    void aClassThatHasToStayJsonLosesNothing() {
        Codec<Dated> codec = codec(Rules.FOURTH, Dated.class, Use.STORED);
        Dated dated = new Dated();
        dated.count = 3;
        assertThat(Codecs.decode(codec, Codecs.encode(codec, dated)).count)
                .as("the private count")
                .isEqualTo(3);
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
