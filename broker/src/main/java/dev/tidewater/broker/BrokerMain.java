package dev.tidewater.broker;

import kafka.Kafka;
import kafka.tools.StorageTool;

/// Formats a broker's directory if it is new, then runs the broker. Doing both here saves starting a second JVM.
public final class BrokerMain {
    private static final String CLUSTER_ID = "dGlkZXdhdGVyLWxvY2FsMA";

    private BrokerMain() {}

    /// The one argument is the properties file.
    public static void main(String[] args) {
        Parent.watch();
        String[] format = {"format", "--ignore-formatted", "--cluster-id", CLUSTER_ID, "--config", args[0]};
        int status = StorageTool.execute(format, System.out);
        if (status != 0) {
            System.exit(status);
        }
        Kafka.main(args);
    }
}
