package dev.tidewater.node;

import dev.tidewater.node.config.UserError;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;

/// Keeps a node's directory to one process.
public final class DataLock {
    private static final Duration POLL = Duration.ofMillis(20);

    private DataLock() {}

    /// Waits for the directory, which is this process's until the result is closed.
    static FileChannel take(Path data, Duration patience) throws IOException {
        FileChannel file = FileChannel.open(
                Files.createDirectories(data).resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (!Waits.until(patience, POLL, () -> tryLock(file))) {
            file.close();
            throw new UserError("Another node is using " + data + ". Give this one another name or directory.");
        }
        return file;
    }

    /// A killed process looks dead at once, but holds its directory until its last thread has been given a processor.
    public static void awaitFree(Path data, Duration patience) {
        try {
            take(data, patience).close();
        } catch (IOException e) {
            throw cannotLock(e);
        }
    }

    private static boolean tryLock(FileChannel file) {
        try {
            return file.tryLock() != null;
        } catch (IOException e) {
            throw cannotLock(e);
        }
    }

    private static UserError cannotLock(IOException e) {
        return new UserError("Cannot lock the node's directory: " + e, e);
    }
}
