package dev.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/// What a process shows to the other users of its machine, from Linux's `/proc`.
final class Exposure {
    /// 127.0.0.1 as the kernel's tables write it, for IPv4 and for IPv6 sockets.
    static final Set<String> LOOPBACK = Set.of("0100007F", "0000000000000000FFFF00000100007F");

    private static final String LISTENING = "0A";

    private Exposure() {}

    static String commandLine(long pid) throws IOException {
        return new String(Files.readAllBytes(Path.of("/proc/" + pid + "/cmdline")), UTF_8);
    }

    /// The address of each TCP socket on which it listens.
    static List<String> listensOn(long pid) throws IOException {
        Set<String> open = openFiles(pid);
        List<String> addresses = new ArrayList<>();
        for (String table : List.of("tcp", "tcp6")) {
            Path path = Path.of("/proc/" + pid + "/net", table);
            (Files.exists(path) ? Files.readAllLines(path) : List.<String>of())
                    .stream()
                            .map(line -> line.strip().split(" +"))
                            .filter(row -> row[3].equals(LISTENING) && open.contains("socket:[" + row[9] + "]"))
                            .forEach(row -> addresses.add(row[1].substring(0, row[1].indexOf(':'))));
        }
        return addresses;
    }

    private static Set<String> openFiles(long pid) throws IOException {
        Set<String> open = new HashSet<>();
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + pid + "/fd"))) {
            for (Path descriptor : descriptors.toList()) {
                try {
                    open.add(Files.readSymbolicLink(descriptor).toString());
                } catch (NoSuchFileException _) {
                    // It has been closed since the listing.
                }
            }
        }
        return open;
    }
}
