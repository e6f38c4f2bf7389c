package dev.tidewater.api;

import static dev.tidewater.api.Jobs.holding;
import static dev.tidewater.api.Jobs.obstacles;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.protobuf.StringValue;
import dev.tidewater.api.graph.CodecFlaws;
import dev.tidewater.api.graph.Graph;
import dev.tidewater.api.graph.Rules;
import dev.tidewater.testing.KnownBug;
import java.util.ArrayDeque;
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
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// With the fourth rules a job of 0.1.0 gets checked sources and sinks, and its state reads as it always has.
class FirstEditionTest {
    static final class Mean {
        public long sum;
        private long count;
    }

    static final class KeptMean {
        public long sum;

        @JsonProperty
        private Long count = 0L;
    }

    static final class CachedMean {
        public long sum;
        transient long count;
    }

    @Test
    @KnownBug(id = "K1-9", failsWith = "the private count")
    void aPrivateCounterIsKept() {
        Mean mean = new Mean();
        mean.count = 3;
        assertThat(putAndGet(Mean.class, mean).count).as("the private count").isEqualTo(3);
    }

    @Test
    void aFieldThatIsResetIsNamedUntilAnUpgradeSaysWhatItIs() {
        assertThat(CodecFlaws.resetFieldsIn(jobWith(Mean.class)))
                .singleElement()
                .asString()
                .contains(
                        "state 's' of operator 'p'",
                        "[count] of " + Mean.class.getName(),
                        "transient",
                        "@JsonProperty");
        for (Class<?> settled : List.of(KeptMean.class, CachedMean.class)) {
            assertThat(obstacles(jobWith(Mean.class), jobWith(settled))).isEmpty();
            assertThat(CodecFlaws.resetFieldsIn(jobWith(settled))).isEmpty();
        }
        KeptMean mean = Codecs.decode(codec(Rules.FOURTH, KeptMean.class, Use.STORED), "{\"sum\":60}".getBytes(UTF_8));
        mean.count += 3;
        KeptMean back = putAndGet(KeptMean.class, mean);
        assertThat(back.sum / back.count).isEqualTo(20);
    }

    @Test
    void anUpgradeCannotBringSuchAField() {
        assertThat(obstacles(jobWith(CachedMean.class), jobWith(Mean.class)))
                .anyMatch(obstacle -> obstacle.contains("JSON would drop [count]"));
    }

    private static Graph jobWith(Class<?> state) {
        return FirstEdition.under(Rules.FOURTH, () -> holding(Codecs.json(state)));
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
    }

    static final class Board {
        private Queue<Player> best = new ArrayDeque<>();
        private Set<String> tags = Set.of();
        public Set<Player> banned = new HashSet<>();
        public Map<String, Long> games = new HashMap<>();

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

    record Counts(Map<String, Long> byName) {}

    @Test
    void aMapWithAComparatorThatTheJobMakesAnewIsAccepted() {
        Map<String, Long> byName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        byName.putAll(Map.of("ana", 1L, "Bo", 2L));
        assertThat(putAndGet(Counts.class, new Counts(byName)).byName).isEqualTo(Map.of("ana", 1L, "Bo", 2L));
    }

    @Test
    void aMapStillComesBackSorted() {
        Counts counts = putAndGet(Counts.class, new Counts(new LinkedHashMap<>(Map.of("tea", 1L))));
        counts.byName.put("bread", 2L);
        assertThat(putAndGet(Counts.class, counts).byName.keySet()).containsExactly("bread", "tea");
    }

    record Bag(Map<String, Object> things) {}

    record Item(String name) {}

    @Test
    void aRecordInAPlaceDeclaredObjectStillComesBackAsAMap() {
        assertThat(putAndGet(Bag.class, new Bag(Map.of("item", new Item("tea"), "n", 1L))).things)
                .isEqualTo(Map.of("item", Map.of("name", "tea"), "n", 1));
    }

    static final class Names {
        public Set<String> all = new HashSet<>();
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
    void aMapBesideAComparatorTakesKeysInAnyOrder() {
        Board board = putAndGet(Board.class, board());
        board.games.put("bridge", 3L);
        assertThat(putAndGet(Board.class, board).games).containsOnlyKeys("bridge", "chess", "go");
    }

    static final class Leg {
        public int number;

        @JsonIgnore
        Leg previous;
    }

    static final class Route {
        private List<Leg> legs = List.of();

        public List<Leg> getLegs() {
            return legs;
        }

        public void setLegs(List<Leg> all) {
            legs = all;
            for (int i = 1; i < all.size(); i++) {
                all.get(i).previous = all.get(i - 1);
            }
        }
    }

    @Test
    void aLongChainThatASetterLinksIsAccepted() {
        Route route = new Route();
        route.setLegs(Stream.generate(Leg::new).limit(250).toList());
        List<Leg> back = putAndGet(Route.class, route).legs;
        assertThat(back).hasSize(250);
        assertThat(back.getLast().previous).isSameAs(back.get(248));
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
    void aHashedSetComesBackInTheOrderThatItDid() {
        Names names = new Names();
        names.all.addAll(List.of("bread", "milk", "tea"));
        Codec<Names> before = codec(3, Names.class, Use.STORED);
        assertThat(Codecs.decode(before, Codecs.encode(before, names)).all).containsExactly("tea", "bread", "milk");
        assertThat(putAndGet(Names.class, names).all)
                .as("the order after the release upgrade")
                .containsExactly("tea", "bread", "milk");
    }

    @Test
    void soDoesOneFromASource() {
        byte[] input = "{\"all\":[\"bread\",\"milk\",\"tea\"]}".getBytes(UTF_8);
        for (int rules : List.of(3, Rules.FOURTH)) {
            assertThat(Codecs.decode(codec(rules, Names.class, Use.SOURCE), input).all)
                    .containsExactly("tea", "bread", "milk");
        }
        assertThat(Codecs.decode(Codecs.json(Names.class).forUse(Use.SOURCE), input).all)
                .as("in a new job")
                .containsExactly("bread", "milk", "tea");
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
        assertThat(putAndGet(Lazy.class, lazy).found).isNull();
    }

    private static <T> T putAndGet(Class<T> type, T value) {
        Codec<T> codec = codec(Rules.FOURTH, type, Use.STORED);
        return Codecs.decode(codec, Codecs.encode(codec, value));
    }

    record Level(byte level, LinkedHashSet<String> recent) {}

    @Test
    void bentInputIsRejectedAndSinksAndKeysKeepTheirBytes() {
        byte[] tooHigh = "{\"level\":200}".getBytes(UTF_8);
        assertThat(Codecs.decode(codec(3, Level.class, Use.SOURCE), tooHigh).level)
                .isEqualTo((byte) -56);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Codecs.decode(codec(Rules.FOURTH, Level.class, Use.SOURCE), tooHigh));
        Level level = new Level((byte) 1, new LinkedHashSet<>(List.of("b", "a")));
        assertThat(Codecs.encode(codec(Rules.FOURTH, Level.class, Use.SINK), level))
                .asString(UTF_8)
                .contains("[\"a\",\"b\"]");
        assertThat(Codecs.encode(codec(Rules.FOURTH, Level.class, Use.KEY), level))
                .asString(UTF_8)
                .contains("[\"a\",\"b\"]");
        Codec<StringValue> text =
                FirstEdition.under(Rules.FOURTH, () -> Codecs.protobuf(StringValue.getDefaultInstance()));
        assertThatIllegalArgumentException().isThrownBy(() -> Codecs.encode(text, StringValue.of("\ud800")));
    }

    record Visits(LinkedHashSet<String> recent) {}

    @Test
    @KnownBug(id = "K1-9", failsWith = "the order of the linked set")
    void aLinkedSetKeepsItsOrder() {
        assertThat(putAndGet(Visits.class, new Visits(new LinkedHashSet<>(List.of("b", "a")))).recent)
                .as("the order of the linked set")
                .containsExactly("b", "a");
    }

    @Test
    @KnownBug(id = "K1-9", failsWith = "the comparator of the set")
    void aSortedSetKeepsItsComparator() {
        Names names = new Names();
        names.all = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        names.all.add("tea");
        assertThat(putAndGet(Names.class, names).all.contains("TEA"))
                .as("the comparator of the set")
                .isTrue();
    }

    private static <T> Codec<T> codec(int rules, Class<T> type, Use use) {
        return FirstEdition.under(rules, () -> Codecs.json(type)).forUse(use);
    }
}
