package dev.tidewater.internal.graph;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.Form;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/// Finds where bytes that were written in one [Form] would read differently in another.
final class FormComparison {
    /// Where the bytes lie.
    enum Place {
        STATE,
        /// State whose values may lack any part that the old form can do without.
        MIXED_STATE,
        SOURCE_KEY,
        /// A stage begins a version only once its last sender has, so its old version may read what the new one sent.
        EXCHANGE,
        EXCHANGE_KEY
    }

    /// A key's dates are written as milliseconds anyway, so it may gain this. A source needs it to read early ones.
    private static final String IN_MILLISECONDS = "@JsonFormat{shape=NUMBER}";

    private static final Set<String> DATES = Set.of("Date", "Timestamp", "Calendar", "GregorianCalendar");

    private final String what;
    private final Place place;
    private final Map<String, Form> oldTypes = new HashMap<>();
    private final Map<String, Form> nextTypes = new HashMap<>();
    private final Set<List<String>> compared = new HashSet<>();
    private final List<String> obstacles = new ArrayList<>();

    private FormComparison(String what, Place place) {
        this.what = what;
        this.place = place;
    }

    /// A sentence for each difference.
    static List<String> obstacles(String what, Form old, Form next, Place place) {
        FormComparison comparison = new FormComparison(what, place);
        index(old, comparison.oldTypes);
        index(next, comparison.nextTypes);
        comparison.compare("", old, next, place == Place.STATE || place == Place.MIXED_STATE);
        return comparison.obstacles.stream().distinct().toList();
    }

    private static void index(Form form, Map<String, Form> types) {
        if (form.id() != null && !form.kind().equals(Form.REPEAT)) {
            types.put(form.id(), form);
        }
        form.parts().values().forEach(part -> index(part.form(), types));
    }

    private static Form spelledOut(Form form, Map<String, Form> types) {
        return form.kind().equals(Form.REPEAT) ? types.getOrDefault(form.id(), form) : form;
    }

    private void compare(String path, Form oldUse, Form nextUse, boolean mayGrow) {
        Form old = spelledOut(oldUse, oldTypes);
        Form next = spelledOut(nextUse, nextTypes);
        if (next.kind().equals(IN_MILLISECONDS) && holdsDates(old)) {
            compare(path, old, requireNonNull(next.parts().get("")).form(), mayGrow);
            return;
        }
        if (!old.kind().equals(next.kind())) {
            obstacles.add(what + " changed from " + old + " to " + next + (path.isEmpty() ? "" : " at " + path));
            return;
        }
        if (old.id() != null && next.id() != null && !compared.add(List.of(old.id(), next.id(), "" + mayGrow))) {
            return;
        }
        old.parts().forEach((name, part) -> {
            String at = pathOf(path, part);
            Form.Part successor = next.parts().get(name);
            if (successor == null) {
                obstacles.add("%s has lost %s, which stored values may have: put it back"
                        .formatted(what, at.isEmpty() ? name : at));
            } else if (!successor.label().equals(part.label()) && hasLabel(next, part.label())) {
                obstacles.add("%s has moved %s away from %s: put it back".formatted(what, at, name));
            } else if (place == Place.STATE
                    && part.addition() == Form.Addition.BY_DEFAULT
                    && successor.addition() != Form.Addition.BY_DEFAULT) {
                obstacles.add(
                        "%s has lost the default of %s, which stored values may need: put it back".formatted(what, at));
            } else if (place == Place.MIXED_STATE
                    && mayGrow
                    && part.addition() != Form.Addition.NOWHERE
                    && successor.addition() == Form.Addition.NOWHERE) {
                obstacles.add(
                        "%s has come to need %s, which stored values may lack: give it a default".formatted(what, at));
            } else {
                compare(at, part.form(), successor.form(), mayGrow && !name.equals(Form.ENTRY_KEY));
            }
        });
        boolean isOwnKey = !mayGrow && place != Place.SOURCE_KEY && place != Place.EXCHANGE;
        next.parts().forEach((name, part) -> {
            if (!old.parts().containsKey(name)) {
                String at = pathOf(path, part);
                checkAddition(at.isEmpty() ? name : at, part.addition(), mayGrow);
                if (isOwnKey && !(isNumberedThrough(old) && isNumberedThrough(next))) {
                    obstacles.add(
                            ("%s has gained %s, which would change the bytes of the keys that had it as an unknown field:"
                                            + " a key's message can only gain the next numbers, and only if it leaves none out")
                                    .formatted(what, at));
                }
            }
        });
    }

    private static boolean holdsDates(Form form) {
        Form.Part element = form.parts().get("");
        return element == null
                ? DATES.contains(form.kind())
                : !form.kind().startsWith("@") && holdsDates(element.form());
    }

    private void checkAddition(String at, Form.Addition addition, boolean mayGrow) {
        if (addition == Form.Addition.WITHIN_A_STAGE) {
            if (place == Place.EXCHANGE || place == Place.EXCHANGE_KEY) {
                obstacles.add(
                        ("%s has gained %s, which the old version could not read if one lane hears of the upgrade late:"
                                        + " send it as a constant or case that is there already")
                                .formatted(what, at));
            }
        } else if (addition != Form.Addition.ANYWHERE && !mayGrow) {
            obstacles.add("%s has gained %s, but %s must keep their fields"
                    .formatted(what, at, place == Place.STATE ? "a map's keys" : "keys and values between stages"));
        } else if (addition == Form.Addition.NOWHERE) {
            obstacles.add(("%s has gained %s, which stored values lack: give it a default, with @Default in a class"
                            + " or with \"default\" in an Avro schema")
                    .formatted(what, at));
        }
    }

    /// False for a Protobuf message whose numbers have a gap. Known fields are written by number, and others last.
    private static boolean isNumberedThrough(Form form) {
        return !form.kind().equals(Form.MESSAGE)
                || IntStream.rangeClosed(1, form.parts().size())
                        .mapToObj(Form::fieldOf)
                        .allMatch(form.parts()::containsKey);
    }

    private static boolean hasLabel(Form form, String label) {
        return form.parts().values().stream().anyMatch(part -> part.label().equals(label));
    }

    private static String pathOf(String path, Form.Part part) {
        return path.isEmpty() || part.label().isEmpty() ? path + part.label() : path + "." + part.label();
    }
}
