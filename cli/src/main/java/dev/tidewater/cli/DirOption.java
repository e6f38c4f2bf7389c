package dev.tidewater.cli;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/// Where a local cluster lives.
final class DirOption {
    @Option(
            names = "--dir",
            required = true,
            paramLabel = "D",
            defaultValue = "${env:TIDEWATER_DIR}",
            description = "The cluster's directory. Default: $TIDEWATER_DIR.")
    Path path = Path.of("");
}
