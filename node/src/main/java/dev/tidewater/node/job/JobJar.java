package dev.tidewater.node.job;

import dev.tidewater.node.config.UserError;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.JarURLConnection;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/// A job's jar, which gives the bytes that it held when it was opened, or none. It is read through one open file, so
/// it does not matter what becomes of its path, and each entry is held against its checksum.
public final class JobJar {
    private final Path path;
    private final JarFile file;

    JobJar(Path path) throws IOException {
        this.path = path;
        file = new JarFile(path.toFile(), false, ZipFile.OPEN_READ, JarFile.runtimeVersion());
        // Read now, and kept from then on.
        file.getManifest();
    }

    /// Opens a copy in this folder, so that the original may be written over.
    static JobJar copyOf(InputStream jar, Path folder) throws IOException {
        Path copy = Files.createTempFile(Files.createDirectories(folder), "tidewater-", ".jar");
        copy.toFile().deleteOnExit();
        Files.copy(jar, copy, StandardCopyOption.REPLACE_EXISTING);
        return new JobJar(copy);
    }

    Path path() {
        return path;
    }

    /// For its list of entries and its manifest.
    JarFile index() {
        return file;
    }

    /// Copies an entry, and fails at its end if it was not whole.
    static void copyChecked(ZipFile zip, ZipEntry entry, OutputStream out) throws IOException {
        try (CheckedInputStream in = new CheckedInputStream(zip.getInputStream(entry), new CRC32())) {
            in.transferTo(out);
            if (in.getChecksum().getValue() != entry.getCrc()) {
                throw new ZipException(entry.getName() + " does not match its checksum");
            }
        }
    }

    /// An entry, for the job's code. Returns null only if the jar never had it.
    @Nullable
    InputStream open(String name) {
        JarEntry entry = file.getJarEntry(name);
        if (entry == null) {
            return null;
        }
        try {
            copyChecked(file, entry, OutputStream.nullOutputStream());
            return new Entry(file.getInputStream(entry));
        } catch (IOException e) {
            throw stop(e);
        }
    }

    /// Job code could catch an exception and give another result than elsewhere. So this goes straight to the handler
    /// of uncaught ones, which ends a node.
    private UserError stop(IOException cause) {
        UserError error = new UserError("Cannot read the job's jar %s any more: %s".formatted(path, cause), cause);
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, error);
        return error;
    }

    /// The usual `jar:` URL of an entry, whose stream comes from [#open].
    @Nullable
    URL urlOf(String name) {
        if (file.getJarEntry(name) == null) {
            return null;
        }
        try {
            String entry = new URI(null, null, "/" + name, null).toASCIIString();
            return URL.of(URI.create("jar:" + path.toFile().toURI() + "!" + entry), new Handler());
        } catch (URISyntaxException | MalformedURLException e) {
            throw new AssertionError(e);
        }
    }

    private final class Entry extends InputStream {
        private final InputStream in;
        private boolean isClosed;

        Entry(InputStream in) {
            this.in = in;
        }

        @Override
        public int read() throws IOException {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
        }

        @Override
        public int read(byte[] to, int offset, int length) throws IOException {
            try {
                return in.read(to, offset, length);
            } catch (IOException e) {
                if (isClosed) {
                    throw e;
                }
                throw stop(e);
            }
        }

        @Override
        public int available() throws IOException {
            return in.available();
        }

        @Override
        public void close() throws IOException {
            isClosed = true;
            in.close();
        }
    }

    private final class Handler extends URLStreamHandler {
        @Override
        protected URLConnection openConnection(URL url) throws IOException {
            return new JarURLConnection(url) {
                @Override
                public void connect() {}

                @Override
                public InputStream getInputStream() throws IOException {
                    InputStream in = open(getEntryName());
                    if (in == null) {
                        throw new FileNotFoundException(url.toString());
                    }
                    return in;
                }

                @Override
                public long getContentLengthLong() {
                    JarEntry entry = file.getJarEntry(getEntryName());
                    return entry == null ? -1 : entry.getSize();
                }

                // A file of the caller's own, since libraries close it.
                @Override
                public JarFile getJarFile() {
                    try {
                        return new JarFile(path.toFile());
                    } catch (IOException e) {
                        throw stop(e);
                    }
                }
            };
        }
    }
}
