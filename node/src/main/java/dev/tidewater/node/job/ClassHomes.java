package dev.tidewater.node.job;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tidewater.api.Codecs;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.internal.guard.FormatLibraries;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/// Says where each class of a job comes from.
///
/// The API's codecs take and give the types of Protobuf, Jackson and Avro, so they and the job must see one copy of
/// those. That is the engine's, unless the jar has its own of any of them. The job then gets its own copy of the codecs
/// too, linked against the jar's libraries, as they are in its tests. The engine sees codecs only as a `Codec`.
///
/// From the fourth [Rules] on, a jar that merely uses Avro or Protobuf gets copies too. Avro keeps classes by their
/// names in static fields, which would give one version another's, and Protobuf has to pass through
/// [DescriptorRewriter]. Earlier rules must not, since the messages of exceptions say where a class came from.
final class ClassHomes {
    enum Home {
        /// The engine's very class, or the JDK's.
        ENGINE,
        JAR,
        /// A class of the job's own, made from the engine's file.
        COPY
    }

    private static final String API = Codecs.class.getPackageName() + ".";
    private static final String INTERNAL = "dev.tidewater.internal.";
    private static final List<String> CODECS = List.of(Codecs.class.getName(), API + "json.", API + "fields.");

    private final JarFile jar;
    private final ClassLoader engine;
    private final boolean hasOwnFormats;

    ClassHomes(JarFile jar, ClassLoader engine, int rules) {
        this.jar = jar;
        this.engine = engine;
        hasOwnFormats = jar.stream()
                .filter(entry -> entry.getName().endsWith(".class"))
                .anyMatch(entry ->
                        replacesAFormat(entry.getName()) || (rules >= Rules.FOURTH && usesAvroOrProtobuf(entry)));
    }

    private boolean replacesAFormat(String path) {
        return FormatLibraries.have(path.replace('/', '.')) && engine.getResource(path) != null;
    }

    private boolean usesAvroOrProtobuf(JarEntry entry) {
        try (InputStream in = jar.getInputStream(entry)) {
            String constants = new String(in.readAllBytes(), ISO_8859_1);
            return constants.contains("org/apache/avro/") || constants.contains("com/google/protobuf/");
        } catch (IOException e) {
            throw new LinkageError(entry.getName() + " cannot be read: " + e.getMessage(), e);
        }
    }

    Home of(String name) {
        String path = pathOf(name);
        if (name.startsWith(INTERNAL) && engine.getResource(path) != null) {
            return Home.ENGINE;
        }
        if (name.startsWith(API) && engine.getResource(path) != null) {
            return hasOwnFormats && isOfCodecs(name, engine) ? Home.COPY : Home.ENGINE;
        }
        if (jar.getJarEntry(path) != null) {
            boolean isReserved = name.startsWith(FixedOrder.class.getName())
                    || ClassLoader.getPlatformClassLoader().getResource(path) != null;
            return isReserved ? Home.ENGINE : Home.JAR;
        }
        return hasOwnFormats && FormatLibraries.have(name) ? Home.COPY : Home.ENGINE;
    }

    /// Whether the engine's plug-ins of a type fit the job's. They do not if its jar has replaced their library.
    boolean takesEnginesPlugIns(String type) {
        return of(type) != Home.JAR || FormatLibraries.have(type);
    }

    static String pathOf(String className) {
        return className.replace('.', '/') + ".class";
    }

    /// Whether a class of the API is copied with the codecs. Those that are not public have to be, since a package's
    /// privacy ends at its loader.
    static boolean isOfCodecs(String name, ClassLoader engine) {
        try {
            return CODECS.stream().anyMatch(name::startsWith)
                    || !Modifier.isPublic(
                            Class.forName(name, false, engine).getNestHost().getModifiers());
        } catch (ClassNotFoundException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }
}
