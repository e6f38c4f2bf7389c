package dev.tidewater.node.config;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// The text of a configuration: `name = value` lines for every node, then a `[node-name]` section for each node that
/// differs. It is always valid, and edits keep the comments and the order.
public final class ConfigFile {
    /// The section of the lines before any heading.
    public static final String ALL = "";

    private record Entry(int line, String value) {}

    private record Section(int heading, Map<String, Entry> entries) {}

    private final Path path;
    private final List<String> lines;
    private final Map<String, Section> sections = new LinkedHashMap<>();

    public ConfigFile(Path path, List<String> lines) {
        this.path = path.toAbsolutePath().normalize();
        this.lines = List.copyOf(lines);
        Section section = open(ALL, -1);
        for (int at = 0; at < lines.size(); at++) {
            String line = Quoting.trim(lines.get(at));
            try {
                if (line.startsWith("[") && line.endsWith("]")) {
                    section = open(Values.name(Quoting.trim(line.substring(1, line.length() - 1))), at);
                } else if (!line.isEmpty() && !line.startsWith("#") && !line.startsWith(";")) {
                    add(section, line, at);
                }
            } catch (IllegalArgumentException e) {
                throw new UserError(about(at, e.getMessage()), e);
            }
        }
    }

    public static ConfigFile read(Path path) {
        try {
            return new ConfigFile(path, Files.readAllLines(path));
        } catch (CharacterCodingException e) {
            throw new UserError("The configuration " + path + " is not UTF-8 text. Save it again as UTF-8.", e);
        } catch (IOException e) {
            throw new UserError(
                    "Cannot read the configuration %s (%s)."
                            .formatted(path, e.getClass().getSimpleName()),
                    e);
        }
    }

    private Section open(String name, int heading) {
        Section section = new Section(heading, new HashMap<>());
        Section earlier = sections.putIfAbsent(name, section);
        if (earlier != null) {
            throw new IllegalArgumentException(
                    "[%s] already starts on line %d; join the two sections".formatted(name, earlier.heading + 1));
        }
        return section;
    }

    private static void add(Section section, String line, int at) {
        String[] sides = line.split("=", 2);
        String name = Quoting.trim(sides[0]);
        // The line is not quoted, since it may be the second half of a password.
        if (sides.length < 2 || !name.matches("[\\w.-]+")) {
            throw new IllegalArgumentException("expected 'name = value' on one line, '[node-name]' or '# comment'");
        }
        String value = Quoting.read(Quoting.trim(sides[1]));
        Lines.check(name, value);
        Entry earlier = section.entries.putIfAbsent(name, new Entry(at, value));
        if (earlier != null) {
            throw new IllegalArgumentException(
                    "'%s' is already set on line %d; remove one of them".formatted(name, earlier.line + 1));
        }
    }

    public Path path() {
        return path;
    }

    /// The nodes that have a section, in the file's order.
    public List<String> nodes() {
        return sections.keySet().stream().filter(name -> !name.equals(ALL)).toList();
    }

    /// The settings of one node, or with [#ALL] the common ones.
    public Config config(String node) {
        Map<String, String> values = new HashMap<>();
        for (String name : List.of(ALL, node)) {
            Section section = sections.get(name);
            if (section != null) {
                section.entries.forEach((setting, entry) -> values.put(setting, entry.value));
            }
        }
        return new Config(path, values);
    }

    /// Refuses the lines that seem to be meant for a node, but would do nothing there.
    ///
    /// @param kind the node's role, such as `worker`
    /// @param check throws an [IllegalArgumentException] for a setting that the node does not read
    public void checkSectionOf(String node, String kind, Consumer<String> check) {
        sections.forEach((name, section) -> {
            if (name.equals(node)) {
                section.entries.forEach((setting, entry) -> {
                    try {
                        check.accept(setting);
                    } catch (IllegalArgumentException e) {
                        throw new UserError(about(entry.line, e.getMessage() + "; move it above the first section"), e);
                    }
                });
            } else if (!sections.containsKey(node) && lettersOf(name).equalsIgnoreCase(lettersOf(node))) {
                throw new UserError(about(
                        section.heading, "[%s] does not apply to the node %s; spell both alike".formatted(name, node)));
            } else if (lettersOf(name).matches("(?i)(all)?" + kind + "s?|all|common|defaults?|general|global")) {
                throw new UserError(about(
                        section.heading,
                        "[%s] is for a node of that very name, and not for %s; move settings for several nodes above the first section"
                                .formatted(name, node)));
            }
        });
    }

    private static String lettersOf(String node) {
        return node.replaceAll("(?<!\\d)[._-]", "");
    }

    private String about(int line, @Nullable String fault) {
        return "%s, line %d: %s".formatted(path, line + 1, fault);
    }

    public ConfigFile withSection(String node) {
        if (sections.containsKey(node)) {
            return this;
        }
        List<String> edited = new ArrayList<>(lines);
        edited.addAll(List.of("", "[" + node + "]"));
        return new ConfigFile(path, edited);
    }

    public ConfigFile with(String node, String name, String value) {
        Lines.checkGiven(name, value);
        Section section = sections.get(node);
        if (section == null) {
            return withSection(node).with(node, name, value);
        }
        List<String> edited = new ArrayList<>(lines);
        Entry entry = section.entries.get(name);
        if (entry != null) {
            edited.set(entry.line, name + " = " + Quoting.write(value));
        } else {
            int last = section.entries.values().stream()
                    .mapToInt(Entry::line)
                    .max()
                    .orElse(sections.size() == 1 ? lines.size() - 1 : section.heading);
            edited.add(last + 1, name + " = " + Quoting.write(value));
        }
        return new ConfigFile(path, edited);
    }

    /// Removes one of the common settings, if it is there.
    public ConfigFile without(String name) {
        Entry entry = requireNonNull(sections.get(ALL)).entries.get(name);
        List<String> edited = new ArrayList<>(lines);
        if (entry != null) {
            edited.remove(entry.line);
        }
        return new ConfigFile(path, edited);
    }

    public void write() {
        PrivateFiles.replace(path, String.join("\n", lines) + "\n");
    }
}
