package dev.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ReleaseTest {
    private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();
    private static final Pattern LOCAL_LINK = Pattern.compile("]\\(([^):#]+)[)#]");
    private static final Pattern SHIPPED = Pattern.compile("<include>([^<:*]+)\\**</include>");

    static Stream<Path> pages() throws IOException {
        try (Stream<Path> docs = Files.walk(ROOT.resolve("docs"))) {
            return Stream.concat(
                    Stream.of(ROOT.resolve("README.md"), ROOT.resolve("CHANGELOG.md")),
                    docs.filter(file -> file.toString().endsWith(".md")).toList().stream());
        }
    }

    @ParameterizedTest
    @MethodSource("pages")
    void theArchiveHoldsWhatThePageLinksTo(Path page) throws IOException {
        List<Path> shipped = found(SHIPPED, Path.of("src/main/assembly/release.xml"))
                .map(ROOT::resolve)
                .toList();

        assertThat(found(LOCAL_LINK, page).map(link -> page.resolveSibling(link).normalize()))
                .allMatch(Files::exists, "exists")
                .allMatch(target -> shipped.stream().anyMatch(target::startsWith), "is in the archive");
    }

    private static Stream<String> found(Pattern pattern, Path file) throws IOException {
        return pattern.matcher(Files.readString(file)).results().map(match -> match.group(1));
    }
}
