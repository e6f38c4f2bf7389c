import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.ElectionType;

/// Gives every partition that has no leader the replica that is left, however far behind that is.
void main(String[] args) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", args[0]))) {
        var outcomes = admin.electLeaders(ElectionType.UNCLEAN, null).partitions().get();
        IO.println(outcomes.values().stream().filter(error -> error.isEmpty()).count() + " unclean elections");
    }
}
