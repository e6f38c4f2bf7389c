import module java.base;

import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;

/// `DeleteOutput KAFKA FOLDER` empties every sink, as retention would. It first adds their records to `FOLDER/deleted`.
class DeleteOutput {
    void main(String[] args) throws Exception {
        var clients = new Clients();
        clients.kafka = args[0];
        try (var consumer = clients.consumer(Clients.SINKS);
                var out = new DataOutputStream(new BufferedOutputStream(new FileOutputStream(args[1] + "/deleted", true)));
                var admin = Admin.create(Map.of("bootstrap.servers", args[0]))) {
            consumer.seekToBeginning(consumer.assignment());
            Clients.readToEnd(consumer, record -> Clients.row(record).write(out));
            admin.deleteRecords(consumer.assignment().stream().collect(Collectors.toMap(
                    partition -> partition, partition -> RecordsToDelete.beforeOffset(consumer.position(partition))))).all().get();
        }
    }
}
