package dev.tidewater.api;

import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Writes the source of random classes as jobs have them, each with a value and that value's JSON.
final class ClassGenerator {
    /// A value as Java and as JSON.
    ///
    /// @param json null if no JSON can say which subclass is meant, and empty for an `Optional` that is left out
    /// @param marks texts that occur in no other value, and that its JSON has to show
    record Value(String type, String code, @Nullable String json, List<String> marks) {
        private Value within(String typeForm, String codeForm, String jsonForm) {
            return new Value(
                    typeForm.replace("T_", type.equals("long") ? "Long" : type),
                    codeForm.replace("T_", type.equals("long") ? "Long" : type).replace("V_", code),
                    json == null ? null : jsonForm.replace("V_", json.isEmpty() ? "null" : json),
                    marks);
        }
    }

    /// The ways to declare a field `n_` of type `T_`. Jackson sees the first few in both directions.
    private static final List<String> FIELDS = List.of(
            "public T_ n_;",
            "@JsonProperty private T_ n_;",
            "private T_ n_; public T_ getN_() { return n_; } public void setN_(T_ v) { n_ = v; }",
            "private T_ n_; public T_ getN_() { return n_; }",
            "private T_ n_;",
            "private T_ n_; public void setN_(T_ v) { n_ = v; }",
            "private T_ n_; public boolean isN_Odd() { return String.valueOf(n_).isEmpty(); }",
            "private T_ n_; public String getN_Kind() { return String.valueOf(n_).isEmpty() ? \"a\" : \"b\"; }");

    private static final int SEEN_FIELDS = 4;

    private static final List<String> MAPS = List.of(
            "new HashMap<String, T_>()",
            "new LinkedHashMap<String, T_>()",
            "new LinkedHashMap<String, T_>(4, 1, true)",
            "new IdentityHashMap<String, T_>()",
            "new TreeMap<String, T_>()",
            "new TreeMap<String, T_>(Comparator.reverseOrder())",
            "new TreeMap<String, T_>(String.CASE_INSENSITIVE_ORDER)",
            "new TreeMap<String, T_>(Comparator.comparing(String::length))");

    private static final List<String> VIEWS =
            List.of("%s", "Collections.unmodifiableK_(%s)", "Collections.synchronizedK_(%s)");

    private final Random random;
    private final StringBuilder classes = new StringBuilder();
    private int count = 10_000;

    ClassGenerator(long seed) {
        random = new Random(seed);
    }

    /// A class `name` with all that was generated, whose methods `value0`, `value1` and so on give these values.
    String source(String name, List<Value> values) {
        return """
                import com.fasterxml.jackson.annotation.*;
                import java.util.*;
                public class %s {
                static <K, V> Map<K, V> filled(Map<K, V> map, K one, K other, java.util.function.Supplier<V> value) {
                    map.put(one, value.get());
                    map.put(other, value.get());
                    return map;
                }
                %s%s}""".formatted(
                        name,
                        classes,
                        IntStream.range(0, values.size())
                                .mapToObj(i -> "public static %s value%d() { return %s; }%n"
                                        .formatted(values.get(i).type, i, values.get(i).code))
                                .collect(Collectors.joining()));
    }

    Value object(int depth) {
        String name = "C" + count++;
        return switch (random.nextInt(7)) {
            case 0, 1 -> record(name, "", depth);
            case 2 -> wrapper(name);
            case 3 -> sealedCase(name, depth);
            case 4 -> subclass(name, depth);
            default -> bean(name, "", depth);
        };
    }

    private Value any(int depth) {
        return switch (depth == 0 ? 0 : random.nextInt(9)) {
            case 0, 1, 2 -> leaf();
            case 3 -> any(depth - 1).within("List<T_>", "List.<T_>of(V_)", "[V_]");
            case 4 -> object(depth - 1).within("Optional<T_>", "Optional.<T_>of(V_)", "V_");
            case 5, 6 -> map(any(depth - 1));
            default -> object(depth - 1);
        };
    }

    private Value leaf() {
        String number = String.valueOf(count++);
        Value plain = new Value("", number, number, List.of(number));
        LocalDate day = LocalDate.ofEpochDay(count);
        return switch (random.nextInt(9)) {
            case 0 -> plain.within("long", "V_L", pick(List.of("V_", "V_.0", "\"V_\"")));
            case 1 -> plain.within("String", "\"tV_\"", "\"tV_\"");
            case 2 -> plain.within("java.math.BigDecimal", "new java.math.BigDecimal(\"V_.50\")", "V_.50");
            case 3 -> plain.within("OptionalLong", "OptionalLong.of(V_)", "V_");
            case 4 -> new Value("Optional<String>", "Optional.<String>empty()", "", List.of());
            case 5 ->
                plain.within(
                        "Set<String>",
                        viewed(
                                "Set",
                                "filled(%s, \"kV_\", \"b\", () -> 1).keySet()"
                                        .formatted(pick(MAPS.subList(4, 8)).replace("T_", "Integer"))),
                        "[\"kV_\",\"b\"]");
            case 6 ->
                new Value(
                        "java.time.LocalDate",
                        "java.time.LocalDate.parse(\"%s\")".formatted(day),
                        textOf(day),
                        List.of(day.toString()));
            default ->
                new Value(
                        "Date",
                        "new Date(%dL)".formatted(day.toEpochDay() * 86_400_000),
                        textOf(day),
                        List.of(day.toString()));
        };
    }

    private String textOf(LocalDate day) {
        return "\"" + day.toString().replace("-", random.nextBoolean() ? "-" : "") + "\"";
    }

    private Value map(Value value) {
        if (random.nextInt(4) == 0) {
            return value.within(
                    "Map<Currency, T_>",
                    "filled(new HashMap<Currency, T_>(), Currency.getInstance(\"USD\"), Currency.getInstance(\"EUR\"), () -> V_)",
                    "{\"USD\":V_,\"EUR\":V_}");
        }
        return value.within(
                "Map<String, T_>",
                viewed("Map", "filled(%s, \"zone\", \"bay\", () -> V_)".formatted(pick(MAPS))),
                "{\"zone\":V_,\"bay\":V_}");
    }

    private String viewed(String kind, String container) {
        return pick(VIEWS).formatted(pick(VIEWS).formatted(container)).replace("K_", kind);
    }

    private Value wrapper(String name) {
        String number = String.valueOf(count++);
        classes.append("public record %s(@JsonValue long value) {}%n".formatted(name));
        return new Value(name, "new %s(%s)".formatted(name, number), number + pick(List.of("", ".0")), List.of(number));
    }

    private Value sealedCase(String parent, int depth) {
        boolean isNamed = random.nextBoolean();
        String name = parent + "Case";
        classes.append(
                        isNamed
                                ? "@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME) @JsonSubTypes(@JsonSubTypes.Type(%s.class)) "
                                        .formatted(name)
                                : "")
                .append("public sealed interface %s {}%n".formatted(parent));
        Value value = record(name, "implements " + parent, depth);
        String json = isNamed && value.json != null
                ? ("{\"@type\":\"" + name + "\"," + value.json.substring(1)).replace(",}", "}")
                : null;
        return new Value(parent, value.code, json, value.marks);
    }

    private Value subclass(String parent, int depth) {
        classes.append("public static class %s { public String origin; }%n".formatted(parent));
        Value value = bean(parent + "Sub", "extends " + parent, depth);
        return new Value(parent, value.code, null, value.marks);
    }

    private Value record(String name, String parents, int depth) {
        Map<String, Value> fields = fields(depth);
        classes.append("public record %s(%s) %s {}%n".formatted(name, each(fields, "T_ n_", ", "), parents));
        return made(name, "new " + name, fields);
    }

    private Value bean(String name, String parents, int depth) {
        Map<String, Value> fields = fields(depth);
        classes.append("public static class %s %s {%n".formatted(name, parents));
        int ways = random.nextInt(3) == 0 ? FIELDS.size() : SEEN_FIELDS;
        fields.forEach((field, value) -> classes.append(each(Map.of(field, value), pick(FIELDS.subList(0, ways)), "")));
        Map<String, Value> created = random.nextBoolean()
                ? Map.ofEntries(fields.entrySet().iterator().next())
                : Map.of();
        classes.append(each(created, "@JsonCreator " + name + "(@JsonProperty(\"n_\") T_ v) { n_ = v; }", ""))
                .append("static %1$s make(%2$s) { var made = new %1$s(%3$s); %4$s return made; }}%n"
                        .formatted(
                                name,
                                each(fields, "T_ n_", ", "),
                                each(created, "n_", ""),
                                each(fields, "made.n_ = n_;", "")));
        return made(name, name + ".make", fields);
    }

    private Map<String, Value> fields(int depth) {
        Map<String, Value> fields = new LinkedHashMap<>();
        List.of("one", "two", "three").subList(0, 1 + random.nextInt(3)).forEach(name -> fields.put(name, any(depth)));
        return fields;
    }

    private static String each(Map<String, Value> fields, String form, String between) {
        StringJoiner all = new StringJoiner(between);
        fields.forEach((name, value) -> all.add(form.replace("n_", name)
                .replace("N_", Character.toUpperCase(name.charAt(0)) + name.substring(1))
                .replace("T_", value.type)));
        return all.toString();
    }

    private static Value made(String type, String maker, Map<String, Value> fields) {
        StringJoiner json = new StringJoiner(",", "{", "}");
        fields.forEach((name, value) -> {
            if (!Objects.equals(value.json, "")) {
                json.add("\"" + name + "\":" + value.json);
            }
        });
        return new Value(
                type,
                fields.values().stream().map(Value::code).collect(Collectors.joining(", ", maker + "(", ")")),
                fields.values().stream().allMatch(value -> value.json != null) ? json.toString() : null,
                fields.values().stream().flatMap(value -> value.marks.stream()).toList());
    }

    private String pick(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
