package dev.tidewater.tools.verify;

import dev.tidewater.tools.Unchecked;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.kafka.common.utils.Utils;

/// A spool in temporary files, for a check on one machine.
public final class FileSpool implements Spool {
    private static final int BUFFER_BYTES = 64 << 10;

    private final Path folder;

    public FileSpool(Path parent) {
        folder = Unchecked.get(() -> Files.createTempDirectory(parent, "tidewater-verify-"));
    }

    @Override
    public Writer write(int stream) {
        DataOutputStream out = new DataOutputStream(
                new BufferedOutputStream(Unchecked.get(() -> Files.newOutputStream(file(stream))), BUFFER_BYTES));
        return new Writer() {
            @Override
            public void accept(byte[] note) {
                Unchecked.run(() -> {
                    out.writeInt(note.length);
                    out.write(note);
                });
            }

            @Override
            public void close() {
                Unchecked.run(out::close);
            }
        };
    }

    @Override
    public Reader read(int stream) {
        DataInputStream in = new DataInputStream(
                new BufferedInputStream(Unchecked.get(() -> Files.newInputStream(file(stream))), BUFFER_BYTES));
        return new Reader() {
            @Override
            public byte[] next() {
                return Unchecked.get(() -> {
                    byte[] note = new byte[in.readInt()];
                    in.readFully(note);
                    return note;
                });
            }

            @Override
            public void close() {
                Unchecked.run(in::close);
            }
        };
    }

    private Path file(int stream) {
        return folder.resolve(Integer.toString(stream));
    }

    @Override
    public void close() {
        Unchecked.run(() -> Utils.delete(folder.toFile()));
    }
}
