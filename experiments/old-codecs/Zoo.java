import com.fasterxml.jackson.annotation.*;
import com.fasterxml.jackson.core.*;
import com.fasterxml.jackson.databind.*;
import com.fasterxml.jackson.databind.annotation.*;
import dev.tidewater.api.*;
import java.math.*;
import java.nio.charset.StandardCharsets;
import java.util.*;

/** Prints what the codecs make of many classes and inputs. With the argument "first", it asks for the first edition. */
public class Zoo {
    public enum Color { R, G { }, B }
    public enum Coded { A, B; @JsonValue public int code() { return ordinal() + 5; } }
    public record Plain(long a, String b, Byte c, Boolean d, Color e, Coded f, double g) {}
    public record Sets(Set<String> a, LinkedHashSet<Long> b, TreeSet<Integer> c, Map<String, Set<Long>> d, HashMap<String, Long> e) {}
    public record Loose(Object a, JsonNode b, Number c, BigDecimal d, Map<String, Object> e) {}
    public record Timed(java.time.Instant a, Optional<String> b, Date c, Calendar d) {}
    public record Odd(Map.Entry<String, Long> a, java.util.concurrent.atomic.AtomicReference<String> b, Class<?> c, Iterable<Long> d, Void e) {}
    public static class Bean { private long a; private long hidden = 4; public List<String> b = new ArrayList<>(); public long getA() { return a; } }
    public static class NoWay { public final long a; public NoWay(long x, long y) { a = x; } }
    public static class Tree extends ArrayList<Tree> {}
    public static class Self<T extends Self<T>> { public T a; }
    public static class Leaf extends Self<Leaf> {}
    public record Box<T>(T a, List<Box<T>> b) {}
    public record Strict(String a, List<String> b) { public Strict { if (a == null) throw new AssertionError("a"); } }
    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "t") @JsonSubTypes(@JsonSubTypes.Type(value = One.class, name = "one"))
    public interface Cases {}
    public record One(long a, Set<Cases> b) implements Cases {}
    @JsonTypeInfo(use = JsonTypeInfo.Id.CLASS) public interface ByClass {}
    @JsonTypeInfo(use = JsonTypeInfo.Id.DEDUCTION) @JsonSubTypes(@JsonSubTypes.Type(Deduced.class)) public interface Guess {}
    public record Deduced(long a) implements Guess {}
    public record Member(@JsonTypeInfo(use = JsonTypeInfo.Id.CLASS) Object a, @JsonTypeInfo(use = JsonTypeInfo.Id.NAME) @JsonSubTypes(@JsonSubTypes.Type(Member.class)) List<Object> b) {}
    public static class Upper extends JsonSerializer<String> {
        public void serialize(String s, JsonGenerator g, SerializerProvider p) throws java.io.IOException { g.writeString(s.toUpperCase(Locale.ROOT)); }
    }
    public record Custom(@JsonSerialize(using = Upper.class) String a, @JsonUnwrapped Bean b) {}
    @JsonDeserialize(builder = Built.Builder.class)
    public static class Built {
        public long a;
        public static class Builder { long a; public Builder withA(long x) { a = x; return this; } public Built build() { var b = new Built(); b.a = a; return b; } }
    }
    public static class Clash { public void setA(int x) {} public void setA(long x) {} public long getA() { return 0; } }
    public enum Sulky { A; @JsonValue public String text() { throw new IllegalStateException(); } }
    public record HasSulky(Sulky z, long a) {}
    @JsonIdentityInfo(generator = ObjectIdGenerators.IntSequenceGenerator.class) public static class Linked { public Linked b; public long a; }
    public static class Others { @JsonAnySetter @JsonAnyGetter public Map<String, Object> rest = new HashMap<>(); }

    static final List<Class<?>> TYPES = List.of(Plain.class, Sets.class, Loose.class, Timed.class, Odd.class, Bean.class, NoWay.class, Tree.class,
            Leaf.class, Box.class, Strict.class, Cases.class, ByClass.class, Guess.class, Member.class, Custom.class, Built.class, Clash.class,
            HasSulky.class, Linked.class, Others.class, Map.class, List.class, Object.class, long.class, String[].class, Coded.class);
    static final List<String> VALUES = List.of("1", "200", "\"7\"", "\"\"", "1.50", "1e999", "null", "true", "\"R\"", "\"2026-03-01T10:00:00Z\"",
            "[]", "[10,9,100,9]", "[\"pear\",\"fig\",\"apple\"]", "{\"z\":1,\"k\":2}", "{\"z\":[3,20,1]}", "[{\"t\":\"one\",\"a\":2}]", "[[],[[]]]");

    public static void main(String[] args) throws Exception {
        if (args.length > 0) {
            Class<?> edition = Class.forName("dev.tidewater.api.graph.Edition");
            edition.getMethod("assignTo", ClassLoader.class).invoke(edition.getField("FIRST").get(null), Zoo.class.getClassLoader());
            Class.forName("dev.tidewater.api.graph.Rules").getMethod("assign", int.class, ClassLoader.class).invoke(null, 1, Zoo.class.getClassLoader());
        }
        List<String> inputs = new ArrayList<>(VALUES);
        for (String value : VALUES) {
            for (String field : List.of("a", "b", "c", "d", "e", "f", "g")) {
                inputs.add("{\"" + field + "\":" + value + "}");
                inputs.add("{\"t\":\"one\",\"a\":1,\"g\":1,\"" + field + "\":" + value + "}");
            }
        }
        TYPES.forEach(type -> show(type, inputs));
    }

    static <T> void show(Class<T> type, List<String> inputs) {
        Codec<T> codec;
        try {
            codec = new ValueState<>("s", Codecs.json(type)).codec();
        } catch (RuntimeException | Error e) {
            System.out.println(type + " has no codec: " + e.getClass());
            return;
        }
        for (String input : inputs) {
            String result;
            try {
                T value = Codecs.decode(codec, input.getBytes(StandardCharsets.UTF_8));
                result = (value instanceof Sets ? value : "") + " " + new String(Codecs.encode(codec, value), StandardCharsets.UTF_8);
            } catch (RuntimeException | Error e) {
                result = "refused: " + e.toString().replace('\n', ' ');
            }
            System.out.println(type.getSimpleName() + " " + input + " -> " + result);
        }
    }
}
