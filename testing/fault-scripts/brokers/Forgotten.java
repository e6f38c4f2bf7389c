import java.util.*;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.common.TopicPartition;

/// Ends once the brokers remember no producer of a topic. Usage: Forgotten BOOTSTRAP TOPIC PARTITIONS
public class Forgotten {
    public static void main(String[] args) throws Exception {
        var partitions = IntStream.range(0, Integer.parseInt(args[2])).mapToObj(n -> new TopicPartition(args[1], n)).toList();
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", args[0]))) {
            while (admin.describeProducers(partitions).all().get().values().stream().anyMatch(each -> !each.activeProducers().isEmpty())) {
                Thread.sleep(500);
            }
        }
    }
}
