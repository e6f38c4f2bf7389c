package dev.tidewater.node.job;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.util.Collections;
import java.util.Enumeration;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A class loader that reads a [JobJar], and never the jar's path. Its parent's classes and resources come first.
class JarLoader extends URLClassLoader {
    static {
        registerAsParallelCapable();
    }

    final JobJar jar;
    private final CodeSource source;

    JarLoader(JobJar jar, ClassLoader engine) throws IOException {
        super(new URL[] {jar.path().toUri().toURL()}, engine);
        LoaderName.fix(this);
        this.jar = jar;
        source = new CodeSource(getURLs()[0], (CodeSigner[]) null);
    }

    @Override
    protected final Class<?> findClass(String name) throws ClassNotFoundException {
        try (InputStream in = openClass(name)) {
            if (in == null) {
                throw new ClassNotFoundException(name);
            }
            describePackage(name.substring(0, Math.max(0, name.lastIndexOf('.'))));
            byte[] bytes = rewrite(in.readAllBytes());
            return defineClass(name, bytes, 0, bytes.length, source);
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }

    @Nullable
    InputStream openClass(String name) {
        return jar.open(ClassHomes.pathOf(name));
    }

    byte[] rewrite(byte[] classFile) {
        return classFile;
    }

    /// Libraries read their version from their package.
    private synchronized void describePackage(String name) throws IOException {
        Manifest manifest = jar.index().getManifest();
        if (manifest != null && getDefinedPackage(name) == null) {
            definePackage(name, manifest, source.getLocation());
        }
    }

    @Override
    public final @Nullable URL findResource(String name) {
        return jar.urlOf(name);
    }

    @Override
    public final Enumeration<URL> findResources(String name) {
        return Collections.enumeration(Stream.ofNullable(jar.urlOf(name)).toList());
    }

    /// Unlike the inherited method, this does not open the jar again by its path.
    @Override
    public final @Nullable InputStream getResourceAsStream(String name) {
        URL url = getResource(name);
        try {
            return url == null ? null : url.openStream();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
