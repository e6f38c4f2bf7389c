import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.RetriableException;

/// `java Topics.java BROKERS ...` does one of these:
///
/// - `brokers N` fails unless so many have registered.
/// - `bridged LANES` makes the fleet's input as a team would have, for a bridge to read.
/// - `replicas TOPIC` waits for a topic, and prints the brokers of each partition as JSON, with its preferred leader first.
void main(String[] args) throws Exception {
    String input = "fleet.telemetry";
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", args[0], "retry.backoff.max.ms", "200"))) {
        switch (args[1]) {
            case "brokers" -> {
                int count = admin.describeCluster().nodes().get().size();
                if (count < Integer.parseInt(args[2])) {
                    throw new IllegalStateException("only " + count + " brokers have registered");
                }
            }
            case "bridged" -> {
                var topic = new NewTopic(input, Integer.parseInt(args[2]), (short) 3)
                        .configs(Map.of("message.timestamp.type", "LogAppendTime", "flush.messages", "" + Long.MAX_VALUE));
                if (!admin.listTopics().names().get().contains(input)) {
                    admin.createTopics(List.of(topic)).all().get();
                }
            }
            case "replicas" -> IO.println(awaitTopic(admin, args[2]).partitions().stream()
                    .map(partition -> partition.replicas().stream().map(Node::id).toList())
                    .toList());
            default -> throw new IllegalArgumentException(args[1]);
        }
    }
}

TopicDescription awaitTopic(Admin admin, String name) throws Exception {
    while (true) {
        try {
            return admin.describeTopics(List.of(name)).allTopicNames().get().get(name);
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof RetriableException)) {
                throw e;
            }
            Thread.sleep(2000);
        }
    }
}
