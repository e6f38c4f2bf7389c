package dev.tidewater.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// A codec must not keep a version of a job in memory once nothing else has it.
class FreedClassesTest {
    private static final String SOURCE = """
            import com.fasterxml.jackson.annotation.*;
            import dev.tidewater.api.*;
            import java.lang.annotation.*;
            import java.util.*;
            public class Version implements java.util.function.Function<Use, String> {
                @Retention(RetentionPolicy.RUNTIME) @interface Own {}
                public enum Kind { CAR, VAN }
                public static class Part {
                    @Own public String name = "wheel";
                }
                public static class Seen {
                    public Set<Kind> kinds = Set.of(Kind.CAR);
                    public List<Part> parts = List.of(new Part());
                    @Default("VAN") public Kind usual = Kind.CAR;
                }
                public String apply(Use use) {
                    Codec<Seen> codec = Codecs.json(Seen.class).forUse(use);
                    Seen back = Codecs.decode(codec, Codecs.encode(codec, new Seen()));
                    Codecs.decode(codec, "{\\"kinds\\":[],\\"parts\\":[]}".getBytes());
                    return back.kinds + " " + back.parts.getFirst().name;
                }
            }
            """;

    @TempDir
    Path folder;

    @ParameterizedTest
    @EnumSource
    void jsonLetsGoOfTheClassesThatItHasMet(Use use) throws Exception {
        Path source = Files.writeString(folder.resolve("Version.java"), SOURCE);
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, "-proc:none", source.toString()))
                .isZero();
        WeakReference<ClassLoader> version = usedOnce(use);

        // The compiler holds a class while it works on one of its methods.
        for (int tries = 0; tries < 100 && !version.refersTo(null); tries++) {
            System.gc();
            Thread.sleep(50);
        }

        assertThat(version.get()).isNull();
    }

    @SuppressWarnings("unchecked")
    private WeakReference<ClassLoader> usedOnce(Use use) throws Exception {
        try (URLClassLoader jar = new URLClassLoader(new URL[] {folder.toUri().toURL()})) {
            var job = (Function<Use, String>)
                    jar.loadClass("Version").getConstructor().newInstance();
            assertThat(job.apply(use)).isEqualTo("[CAR] wheel");
            return new WeakReference<>(jar);
        }
    }
}
