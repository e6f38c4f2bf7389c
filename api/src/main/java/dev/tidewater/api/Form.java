package dev.tidewater.api;

import static java.util.stream.Collectors.joining;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// What a codec's bytes mean, at every depth. An upgrade compares the forms of two versions.
///
/// @param kind must stay as it is under stored bytes
/// @param parts by what the bytes know each as, such as a field's name or number
/// @param id names a type that may occur again inside the whole. It is not compared.
/// @param flaws of this form and all its parts
/// @param hasJobCode whether the job's own code reads this form or one of its parts
public record Form(
        String kind, Map<String, Part> parts, @Nullable String id, List<Flaw> flaws, boolean hasJobCode) {
    /// The kind of a form that stands for the one with the same id, elsewhere in the whole.
    public static final String REPEAT = "repeat";

    /// The kind of a Protobuf message, whose parts are named by [#fieldOf].
    public static final String MESSAGE = "message";

    /// The name of the part that is a [MapState]'s key.
    public static final String ENTRY_KEY = "entry key";

    /// Where a new version may bring a part that the old one lacks.
    public enum Addition {
        NOWHERE,
        /// The part changes the bytes of every value, so keys would no longer match.
        IN_STATE,
        /// The same, by a declared default, which later versions must not take away.
        BY_DEFAULT,
        /// The old version cannot read a value with the part, and between stages it may have to.
        WITHIN_A_STAGE,
        ANYWHERE
    }

    /// A field, element, constant or case.
    ///
    /// @param label what the job's code calls it
    public record Part(String label, Form form, Addition addition) {}

    /// Why a codec cannot do what it is used for, and what to change.
    ///
    /// @param tolerated whether a job may go on with it, because it was created before this was checked
    public record Flaw(String text, boolean tolerated) {}

    public Form(String kind, Map<String, Part> parts, @Nullable String id, List<Flaw> flaws) {
        this(kind, parts, id, flaws, false);
    }

    public Form {
        parts = Collections.unmodifiableMap(new TreeMap<>(parts));
        flaws = Stream.concat(flaws.stream(), parts.values().stream().flatMap(part -> part.form.flaws.stream()))
                .distinct()
                .toList();
        hasJobCode |= parts.values().stream().anyMatch(part -> part.form.hasJobCode);
    }

    /// A codec's [Codec#storedForm], which also says whether the codec is the job's own.
    public static Form of(Codec<?> codec) {
        return codec.storedForm().readBy(codec);
    }

    public static String fieldOf(int number) {
        return "field " + number;
    }

    /// A form with no parts.
    public static Form of(String kind) {
        return of(kind, Map.of());
    }

    /// A form that is made of just these others.
    public static Form of(String kind, Map<String, Form> inner) {
        Map<String, Part> parts = new TreeMap<>();
        inner.forEach((name, form) -> parts.put(name, new Part(name, form, Addition.NOWHERE)));
        return new Form(kind, parts, null, List.of());
    }

    /// A form with one part, which messages need not name.
    public static Form around(String kind, Form inner) {
        return of(kind, Map.of("", inner));
    }

    /// An enum that is stored by these names.
    public static Form ofConstants(List<String> names) {
        Map<String, Part> parts = new TreeMap<>();
        names.forEach(name -> parts.put(name, new Part(name, of(""), Addition.WITHIN_A_STAGE)));
        return new Form("enum", parts, null, List.of());
    }

    /// A type that is spelled out here, and only named wherever else it occurs.
    public static Form named(String id, String kind, Map<String, Part> parts) {
        return new Form(kind, parts, id, List.of());
    }

    public static Form repeat(String id) {
        return named(id, REPEAT, Map.of());
    }

    public Form with(List<Flaw> more) {
        return new Form(
                kind, parts, id, Stream.concat(flaws.stream(), more.stream()).toList(), hasJobCode);
    }

    /// The same, for bytes that this codec or function reads.
    public Form readBy(Object code) {
        // By name, since a job's loader may have copies of the built-in codecs.
        boolean isBuiltIn = Stream.of("dev.tidewater.api.", "dev.tidewater.internal.")
                .anyMatch(code.getClass().getName()::startsWith);
        return isBuiltIn ? this : new Form(kind, parts, id, flaws, true);
    }

    /// All of it on one line.
    @Override
    public String toString() {
        if (id != null && kind.equals(REPEAT)) {
            return id.replaceAll("[\\w.$]*[.$]", "");
        }
        return parts.isEmpty()
                ? kind
                : parts.entrySet().stream()
                        .map(part -> inWords(part.getKey(), part.getValue().form.toString()))
                        .collect(joining(", ", kind + "<", ">"));
    }

    private static String inWords(String name, String form) {
        return name.isEmpty() || form.isEmpty() ? name + form : name + ": " + form;
    }
}
