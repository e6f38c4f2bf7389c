package dev.tidewater.state;

import dev.tidewater.state.disk.Disk;
import dev.tidewater.state.store.CheckpointStore;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;

/// Files in memory, as a disk or as a store, which can be taken away, filled up and corrupted.
public final class FakeFiles implements Disk, CheckpointStore {
    public final TreeMap<String, byte[]> files = new TreeMap<>();
    public boolean away;
    public boolean full;
    Predicate<String> unreadable = _ -> false;
    Runnable whileWriting = () -> {};
    Runnable whileReading = () -> {};
    int requestBytes = CheckpointStore.super.requestBytes();
    int deletesLeft = Integer.MAX_VALUE;
    long puts;
    long reads;
    long refusedReads;
    public long bytesRead;
    long bytesWritten;
    /// The most bytes that one read has had to hold.
    int longestTransfer;

    long bytes() {
        return files.values().stream().mapToLong(file -> file.length).sum();
    }

    /// Flips a bit in a file, shortens it or deletes it.
    void corrupt(String name, Random random) {
        byte[] file = files.get(name);
        switch (file.length == 0 ? 0 : random.nextInt(4)) {
            case 0 -> files.remove(name);
            case 1 -> files.put(name, Arrays.copyOf(file, random.nextInt(file.length)));
            default -> file[random.nextInt(file.length)] ^= (byte) (1 << random.nextInt(8));
        }
    }

    @Override
    public Map<String, Long> list() {
        Map<String, Long> lengths = new TreeMap<>();
        files.forEach((name, file) -> lengths.put(name, (long) file.length));
        return lengths;
    }

    @Override
    public OutputStream create(String name) throws IOException {
        requireRoom();
        files.put(name, new byte[0]);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        return new OutputStream() {
            @Override
            public void write(int value) {
                throw new UnsupportedOperationException();
            }

            @Override
            public void write(byte[] data, int offset, int length) throws IOException {
                requireRoom();
                bytesWritten += length;
                bytes.write(data, offset, length);
            }

            @Override
            public void close() {
                files.replace(name, bytes.toByteArray());
            }
        };
    }

    @Override
    public void read(String name, long offset, byte[] into, int length) throws IOException {
        byte[] file = file(name);
        if (offset + length > file.length) {
            throw new EOFException(name);
        }
        bytesRead += length;
        longestTransfer = Math.max(longestTransfer, length);
        System.arraycopy(file, (int) offset, into, 0, length);
    }

    @Override
    public void delete(String name) throws IOException {
        if (deletesLeft-- <= 0) {
            throw new IOException("killed");
        }
        files.remove(name);
    }

    @Override
    public void put(String folder, String name, Content content) throws IOException {
        requireRoom();
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        content.writeTo(bytes);
        whileWriting.run();
        puts++;
        bytesWritten += bytes.size();
        files.put(folder + "/" + name, bytes.toByteArray());
    }

    @Override
    public byte[] get(String folder, String name) throws IOException {
        byte[] file = file(folder + "/" + name);
        bytesRead += file.length;
        longestTransfer = Math.max(longestTransfer, file.length);
        return file.clone();
    }

    @Override
    public void read(String folder, String name, long offset, byte[] into, int length) throws IOException {
        if (unreadable.test(name)) {
            refusedReads++;
            throw new IOException("Read timed out");
        }
        read(folder + "/" + name, offset, into, length);
    }

    @Override
    public int requestBytes() {
        return requestBytes;
    }

    @Override
    public List<String> list(String folder) {
        return files.keySet().stream()
                .filter(name -> name.startsWith(folder + "/"))
                .map(name -> name.substring(folder.length() + 1))
                .toList();
    }

    @Override
    public void delete(String folder, String name) throws IOException {
        delete(folder + "/" + name);
    }

    @Override
    public void close() {}

    @Override
    public String toString() {
        return "memory";
    }

    private byte[] file(String name) throws IOException {
        if (away) {
            throw new IOException("away");
        }
        reads++;
        whileReading.run();
        byte[] file = files.get(name);
        if (file == null) {
            throw new NoSuchFileException(name);
        }
        return file;
    }

    private void requireRoom() throws IOException {
        if (away || full) {
            throw new IOException(away ? "away" : "No space left on device");
        }
    }
}
