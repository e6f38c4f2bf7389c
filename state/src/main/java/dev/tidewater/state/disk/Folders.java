package dev.tidewater.state.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/// Makes the folders that hold state.
public final class Folders {
    private Folders() {}

    /// Whatever the umask, only the owner and the group can enter a new one.
    public static Path createPrivate(Path folder) throws IOException {
        return Files.createDirectories(
                folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwxrwx---")));
    }
}
