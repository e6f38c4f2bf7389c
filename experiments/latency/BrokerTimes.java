import com.sun.tools.attach.VirtualMachine;
import java.util.Map;
import java.util.TreeMap;
import javax.management.MBeanServerConnection;
import javax.management.ObjectName;
import javax.management.remote.JMXConnectorFactory;
import javax.management.remote.JMXServiceURL;

/// `java BrokerTimes.java PID...` says where these brokers' appends spend their time, and counts each topic's batches
/// for ten seconds. The times are Kafka's own, in milliseconds, and cover about the last minutes.
void main(String[] pids) throws Exception {
    Map<String, MBeanServerConnection> brokers = new TreeMap<>();
    for (String pid : pids) {
        var address = new JMXServiceURL(VirtualMachine.attach(pid).startLocalManagementAgent());
        brokers.put(pid, JMXConnectorFactory.connect(address).getMBeanServerConnection());
    }
    Map<String, Long> batches = new TreeMap<>();
    for (int sign : new int[] {-1, 1}) {
        for (MBeanServerConnection broker : brokers.values()) {
            var pattern = new ObjectName("kafka.server:type=BrokerTopicMetrics,name=TotalProduceRequestsPerSec,topic=*");
            for (ObjectName name : broker.queryNames(pattern, null)) {
                batches.merge(name.getKeyProperty("topic"), sign * (long) broker.getAttribute(name, "Count"), Long::sum);
            }
        }
        Thread.sleep(sign < 0 ? 10_000 : 0);
    }
    batches.replaceAll((_, count) -> count / 10);
    IO.println("batches a second: " + batches);
    for (MBeanServerConnection broker : brokers.values()) {
        for (String part : new String[] {"RequestQueue", "Local", "Remote", "ResponseQueue"}) {
            print(broker, part, "kafka.network:type=RequestMetrics,request=Produce,name=" + part + "TimeMs");
        }
        print(broker, "one sync", "kafka.log:type=LogFlushStats,name=LogFlushRateAndTimeMs");
        IO.println();
    }
}

void print(MBeanServerConnection broker, String label, String metric) throws Exception {
    ObjectName name = new ObjectName(metric);
    IO.print("%s %.1f/%.1f; ".formatted(
            label, broker.getAttribute(name, "50thPercentile"), broker.getAttribute(name, "99thPercentile")));
}
