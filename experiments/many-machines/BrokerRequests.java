import com.sun.tools.attach.VirtualMachine;
import javax.management.MBeanServerConnection;
import javax.management.ObjectName;
import javax.management.remote.JMXConnectorFactory;
import javax.management.remote.JMXServiceURL;

/// `java BrokerRequests.java PID UNTIL` prints a broker's totals as JSON every five seconds, until a Unix time:
/// its requests by kind, the milliseconds that appends have spent in each of their parts, and each topic's batches.
void main(String[] args) throws Exception {
    var address = new JMXServiceURL(VirtualMachine.attach(args[0]).startLocalManagementAgent());
    MBeanServerConnection broker = JMXConnectorFactory.connect(address).getMBeanServerConnection();
    while (System.currentTimeMillis() / 1000 < Long.parseLong(args[1])) {
        Thread.sleep(5000 - System.currentTimeMillis() % 5000);
        var totals = new StringJoiner(",", "{", "}");
        for (ObjectName name : broker.queryNames(new ObjectName("kafka.network:type=RequestMetrics,name=RequestBytes,request=*"), null)) {
            long count = (Long) broker.getAttribute(name, "Count");
            // Kafka counts each fetch again, as a consumer's or a follower's.
            if (count > 0 && !name.getKeyProperty("request").equals("Fetch")) {
                totals.add("\"requests %s\":%d".formatted(name.getKeyProperty("request"), count));
            }
        }
        for (String part : List.of("RequestQueue", "Local", "Remote", "ResponseQueue", "ResponseSend")) {
            var name = new ObjectName("kafka.network:type=RequestMetrics,name=" + part + "TimeMs,request=Produce");
            double ms = (Long) broker.getAttribute(name, "Count") * (Double) broker.getAttribute(name, "Mean");
            totals.add("\"ms %s\":%d".formatted(part, Math.round(ms)));
        }
        for (ObjectName name : broker.queryNames(new ObjectName("kafka.server:type=BrokerTopicMetrics,name=TotalProduceRequestsPerSec,topic=*"), null)) {
            totals.add("\"batches %s\":%s".formatted(name.getKeyProperty("topic"), broker.getAttribute(name, "Count")));
        }
        IO.println("{\"second\":" + System.currentTimeMillis() / 1000.0 + ",\"totals\":" + totals + "}");
    }
}
