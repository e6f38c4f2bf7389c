package dev.tidewater.node.job;

import dev.tidewater.internal.graph.Rules;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Loads one jar of a job, through its [JobJar] and never by its path.
///
/// The jar's classes and resources come before the engine's, as they do in the job's tests,
/// except for the API: see [ClassHomes]. Its classes pass through [OrderRewriter], [TraceRewriter],
/// [AvroRewriter] and [DescriptorRewriter].
final class JobLoader extends URLClassLoader {
    private static final String SERVICES = "META-INF/services/";

    static {
        registerAsParallelCapable();
    }

    private final JobJar jar;
    private final CodeSource source;
    private final ClassHomes homes;
    private final OrderRewriter orders;
    private final AvroRewriter avro;
    private final boolean cutsTraces;

    JobLoader(JobJar jar, ClassLoader engine, int rules) throws IOException {
        super(new URL[] {jar.path().toUri().toURL()}, engine);
        LoaderName.fix(this);
        this.jar = jar;
        source = new CodeSource(getURLs()[0], (CodeSigner[]) null);
        homes = new ClassHomes(jar.index(), engine, rules);
        orders = new OrderRewriter(rules);
        avro = new AvroRewriter(rules);
        cutsTraces = rules >= Rules.SIXTH;
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        synchronized (getClassLoadingLock(name)) {
            Class<?> loaded = findLoadedClass(name);
            if (loaded != null) {
                return loaded;
            }
            return homes.of(name) == ClassHomes.Home.ENGINE ? getParent().loadClass(name) : findClass(name);
        }
    }

    private @Nullable InputStream openClass(String name) {
        return switch (homes.of(name)) {
            case ENGINE -> null;
            case JAR -> jar.open(ClassHomes.pathOf(name));
            case COPY -> getParent().getResourceAsStream(ClassHomes.pathOf(name));
        };
    }

    private byte[] rewrite(byte[] classFile) {
        return DescriptorRewriter.rewrite(orders.rewrite(cutsTraces ? TraceRewriter.rewrite(classFile) : classFile));
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        try (InputStream in = openClass(name)) {
            if (in == null) {
                throw new ClassNotFoundException(name);
            }
            describePackage(name.substring(0, Math.max(0, name.lastIndexOf('.'))));
            byte[] bytes = rewrite(avro.rewrite(name, in.readAllBytes()));
            return defineClass(name, bytes, 0, bytes.length, source);
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }

    /// Libraries read their version from their package.
    private synchronized void describePackage(String name) throws IOException {
        Manifest manifest = jar.index().getManifest();
        if (manifest != null && getDefinedPackage(name) == null) {
            definePackage(name, manifest, source.getLocation());
        }
    }

    @Override
    public @Nullable URL findResource(String name) {
        return jar.urlOf(name);
    }

    @Override
    public Enumeration<URL> findResources(String name) {
        return Collections.enumeration(Stream.ofNullable(jar.urlOf(name)).toList());
    }

    /// Unlike the inherited method, this does not open the jar again by its path.
    @Override
    public @Nullable InputStream getResourceAsStream(String name) {
        URL url = getResource(name);
        try {
            return url == null ? null : url.openStream();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public @Nullable URL getResource(String name) {
        URL own = findResource(name);
        return own != null || !enginesCount(name) ? own : getParent().getResource(name);
    }

    @Override
    public Enumeration<URL> getResources(String name) throws IOException {
        List<URL> all = new ArrayList<>(Collections.list(findResources(name)));
        if (enginesCount(name)) {
            all.addAll(Collections.list(getParent().getResources(name)));
        }
        return Collections.enumeration(all);
    }

    private boolean enginesCount(String resource) {
        return !resource.startsWith(SERVICES) || homes.takesEnginesPlugIns(resource.substring(SERVICES.length()));
    }
}
