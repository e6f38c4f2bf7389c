import org.apache.kafka.clients.admin.*;
import org.apache.kafka.common.config.ConfigResource;

/// `SetTopic KAFKA TOPIC SETTING VALUE`
void main(String[] args) throws Exception {
    var change = new AlterConfigOp(new ConfigEntry(args[2], args[3]), AlterConfigOp.OpType.SET);
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, args[1]);
    try (var admin = Admin.create(Map.of("bootstrap.servers", args[0]))) {
        admin.incrementalAlterConfigs(Map.of(topic, List.of(change))).all().get();
    }
}
