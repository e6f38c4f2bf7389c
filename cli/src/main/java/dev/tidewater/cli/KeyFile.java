package dev.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.model.Erasure;
import dev.tidewater.node.config.UserError;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/// A file with a key on each line. A key that was misread would stay without anyone noticing, so a line that may not
/// be meant as it stands is refused.
final class KeyFile {
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private KeyFile() {}

    /// Passes over empty lines. The path `-` stands for standard input.
    static List<byte[]> read(Path file, Function<String, byte[]> parser) {
        List<byte[]> keys = new ArrayList<>();
        try (InputStream bytes = file.toString().equals("-") ? System.in : Files.newInputStream(file);
                BufferedReader in = new BufferedReader(new InputStreamReader(bytes, UTF_8.newDecoder()))) {
            int number = 0;
            for (String line; (line = in.readLine()) != null; ) {
                String key = ++number == 1 && line.startsWith(BYTE_ORDER_MARK) ? line.substring(1) : line;
                if (!key.isBlank()) {
                    keys.add(parse(key, parser, file, number));
                }
                if (keys.size() > Erasure.MOST_KEYS) {
                    throw refusal(
                            file,
                            "has more than %d keys, which is the limit for one erasure".formatted(Erasure.MOST_KEYS));
                }
            }
        } catch (CharacterCodingException _) {
            throw refusal(file, "is not UTF-8 text. Convert it, or give its keys in hexadecimal with --hex");
        } catch (IOException e) {
            throw refusal(file, "cannot be read: " + e);
        }
        if (keys.isEmpty()) {
            throw refusal(file, "has no key");
        }
        return keys;
    }

    private static byte[] parse(String key, Function<String, byte[]> parser, Path file, int line) {
        boolean isQuoted = key.length() > 1 && key.startsWith("\"") && key.endsWith("\"");
        if (isQuoted || !key.equals(key.strip()) || key.chars().anyMatch(Character::isISOControl)) {
            throw refusal(
                    file,
                    "has a key in quotes, with spaces around it or with a control character, on line %d. If those belong to the key, use --hex"
                            .formatted(line));
        }
        try {
            return parser.apply(key);
        } catch (IllegalArgumentException e) {
            throw refusal(file, "has no key on line %d: %s".formatted(line, e.getMessage()));
        }
    }

    private static UserError refusal(Path file, String problem) {
        return new UserError(
                "%s %s. Nothing has been erased.".formatted(file.toString().equals("-") ? "The input" : file, problem));
    }
}
