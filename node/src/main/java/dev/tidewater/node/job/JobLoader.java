package dev.tidewater.node.job;

import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/// Loads one jar of a job. The jar's classes and resources come before the engine's, as they do in the job's tests,
/// except for the API: see [ClassHomes]. Its classes pass through [OrderRewriter] and [CatchRewriter].
final class JobLoader extends URLClassLoader {
    private static final String SERVICES = "META-INF/services/";

    static {
        registerAsParallelCapable();
    }

    private final JarFile jar;
    private final ClassHomes homes;
    private final CodeSource source;

    JobLoader(Path file, ClassLoader engine) throws IOException {
        super(new URL[] {file.toUri().toURL()}, engine);
        jar = new JarFile(file.toFile(), false, ZipFile.OPEN_READ, JarFile.runtimeVersion());
        homes = new ClassHomes(jar, engine);
        source = new CodeSource(getURLs()[0], (CodeSigner[]) null);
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

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        JarEntry entry = jar.getJarEntry(ClassHomes.pathOf(name));
        try (InputStream in = switch (homes.of(name)) {
            case ENGINE -> null;
            case JAR -> jar.getInputStream(entry);
            case COPY -> getParent().getResourceAsStream(ClassHomes.pathOf(name));
        }) {
            if (in == null) {
                throw new ClassNotFoundException(name);
            }
            describePackage(name.substring(0, Math.max(0, name.lastIndexOf('.'))));
            byte[] bytes = CatchRewriter.rewrite(OrderRewriter.rewrite(in.readAllBytes()));
            return defineClass(name, bytes, 0, bytes.length, source);
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }

    /// Libraries read their version from their package.
    private synchronized void describePackage(String name) throws IOException {
        Manifest manifest = jar.getManifest();
        if (manifest != null && getDefinedPackage(name) == null) {
            definePackage(name, manifest, source.getLocation());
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

    @Override
    public void close() throws IOException {
        jar.close();
        super.close();
    }
}
