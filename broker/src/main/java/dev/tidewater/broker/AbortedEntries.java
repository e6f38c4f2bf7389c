package dev.tidewater.broker;

import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.utils.Utils;

/// Has Kafka read each `.txnindex` from a copy in memory, so that a file which goes bad is not believed. [Indexes] has
/// it rebuilt at the next start. Kafka takes the file's length from its channel's position, so a cut needs no change.
///
/// The copy begins as the very bytes that [Indexes] has checked, since a broker may wait long before Kafka runs.
public final class AbortedEntries {
    private static final ClassDesc SELF = ClassDesc.of(AbortedEntries.class.getName());
    private static final ClassDesc UTILS = ClassDesc.of(Utils.class.getName());
    private static final ClassDesc CHANNEL = ClassDesc.of(FileChannel.class.getName());
    private static final ClassDesc BUFFER = ClassDesc.of(ByteBuffer.class.getName());
    private static final ClassDesc PATH = ClassDesc.of(Path.class.getName());
    private static final ClassDesc OPTIONS =
            ClassDesc.of(OpenOption.class.getName()).arrayType();
    private static final Map<FileChannel, AbortedEntries> COPIES = Collections.synchronizedMap(new WeakHashMap<>());

    /// @param inode tells the file from one that Kafka's compaction puts in its place
    private record Checked(Object inode, ByteBuffer bytes) {}

    /// The files that Kafka has yet to open.
    private static final Map<Path, Checked> CHECKED = new ConcurrentHashMap<>();

    private byte[] bytes;

    private AbortedEntries(byte[] bytes) {
        this.bytes = bytes;
    }

    static void install() throws IOException, IllegalAccessException {
        KafkaPatch.install(
                "TransactionIndex$1",
                redirect(UTILS, "readFully", MethodTypeDesc.of(CD_void, CHANNEL, BUFFER, CD_long)));
        KafkaPatch.install(
                "TransactionIndex",
                redirect(CHANNEL, "open", MethodTypeDesc.of(CHANNEL, PATH, OPTIONS)),
                redirect(UTILS, "writeFully", MethodTypeDesc.of(CD_void, CHANNEL, BUFFER)));
    }

    private static KafkaPatch redirect(ClassDesc owner, String method, MethodTypeDesc type) {
        return new KafkaPatch("", KafkaPatch.calls(owner, method), 1, code -> code.invokestatic(SELF, method, type));
    }

    static void onChecked(Path file, ByteBuffer bytes) throws IOException {
        if (Files.exists(file)) {
            CHECKED.put(file.toAbsolutePath(), new Checked(inode(file), bytes));
        }
    }

    private static Object inode(Path file) throws IOException {
        return Files.getAttribute(file, "unix:ino");
    }

    public static FileChannel open(Path file, OpenOption... options) throws IOException {
        Checked checked = CHECKED.remove(file.toAbsolutePath());
        byte[] bytes = new byte[0];
        if (Files.exists(file)) {
            bytes = Files.readAllBytes(file);
            if (checked != null
                    && checked.inode().equals(inode(file))
                    && !ByteBuffer.wrap(bytes).equals(checked.bytes())) {
                bytes = Utils.toArray(checked.bytes());
                Files.write(file, bytes);
            }
        }
        FileChannel channel = FileChannel.open(file, options);
        COPIES.put(channel, new AbortedEntries(bytes));
        return channel;
    }

    /// The copy comes first, since readers go by the channel's position.
    public static void writeFully(FileChannel channel, ByteBuffer entry) throws IOException {
        requireNonNull(COPIES.get(channel)).put(Math.toIntExact(channel.position()), entry);
        Utils.writeFully(channel, entry);
    }

    public static void readFully(FileChannel channel, ByteBuffer entry, long position) {
        requireNonNull(COPIES.get(channel)).get(Math.toIntExact(position), entry);
    }

    private synchronized void put(int position, ByteBuffer entry) {
        int end = position + entry.remaining();
        if (end > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
        }
        entry.get(entry.position(), bytes, position, entry.remaining());
    }

    private synchronized void get(int position, ByteBuffer entry) {
        entry.put(bytes, position, entry.remaining());
    }
}
