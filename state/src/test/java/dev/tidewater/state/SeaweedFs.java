package dev.tidewater.state;

import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/// A SeaweedFS process that serves S3 on loopback.
public final class SeaweedFs implements AutoCloseable {
    private final Process process;
    private final int port;

    public SeaweedFs(Path weed, Path folder) throws IOException {
        Files.writeString(folder.resolve("s3.json"), """
                {"identities": [{"name": "test", "credentials": [{"accessKey": "test", "secretKey": "testsecret"}],
                  "actions": ["Admin", "Read", "Write", "List"]}]}""");
        List<String> command = new ArrayList<>(List.of(
                weed.toString(),
                "server",
                "-dir=" + folder,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-filer",
                "-s3",
                "-s3.port.iceberg=0",
                "-s3.config=s3.json",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=0",
                "-volume.preStopSeconds=0"));
        List<ServerSocket> sockets = new ArrayList<>();
        for (String service : List.of("s3", "master", "volume", "filer")) {
            for (String flag : List.of(".port=", ".port.grpc=")) {
                sockets.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
                command.add("-" + service + flag + sockets.getLast().getLocalPort());
            }
        }
        port = sockets.getFirst().getLocalPort();
        for (ServerSocket socket : sockets) {
            socket.close();
        }
        ProcessBuilder builder = new ProcessBuilder(command);
        // A new server makes a second volume only after 15 s, and one is enough.
        builder.environment().put("WEED_MASTER_VOLUME_GROWTH_COPY_1", "1");
        process = builder.directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("weed.log").toFile())
                .start();
    }

    /// Looks at `TIDEWATER_WEED`, then on the `PATH`, then in `~/.cache/tidewater/seaweedfs`.
    public static Optional<Path> find() {
        return Stream.of(
                        Stream.ofNullable(System.getenv("TIDEWATER_WEED")).map(Path::of),
                        Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                                .map(folder -> Path.of(folder, "weed")),
                        Stream.of(Path.of(System.getProperty("user.home"), ".cache/tidewater/seaweedfs/bin/weed")))
                .flatMap(paths -> paths)
                .filter(Files::isExecutable)
                .findFirst();
    }

    public String url(String bucketAndPrefix) {
        return "s3://" + bucketAndPrefix + "?endpoint=http://127.0.0.1:" + port + "&region=us-east-1";
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
