import module java.base;

import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/// `AskAdmin KAFKA` has one admin client answer each line of its input. "offsets" asks the leaders of the source, and
/// anything else asks one broker.
class AskAdmin {
    void main(String[] args) throws InterruptedException {
        var ends = IntStream.range(0, 4).boxed()
                .collect(Collectors.toMap(lane -> new TopicPartition(Row.INPUT, lane), _ -> OffsetSpec.latest()));
        try (var admin = Admin.create(Map.of("bootstrap.servers", args[0], "request.timeout.ms", 10_000, "default.api.timeout.ms", 20_000))) {
            while (IO.readln() instanceof String line) {
                try {
                    (line.equals("offsets") ? admin.listOffsets(ends).all() : admin.describeCluster().nodes()).get();
                    IO.println("answered");
                } catch (ExecutionException e) {
                    IO.println(e.getCause());
                }
            }
        }
    }
}
