import com.sun.tools.attach.VirtualMachine;
import java.util.StringJoiner;
import javax.management.MBeanServerConnection;
import javax.management.ObjectName;
import javax.management.remote.JMXConnectorFactory;
import javax.management.remote.JMXServiceURL;

/// `java BrokerCounts.java PID` prints a broker's counts of requests, and of each topic's batches, as JSON every five seconds.
void main(String[] args) throws Exception {
    var address = new JMXServiceURL(VirtualMachine.attach(args[0]).startLocalManagementAgent());
    MBeanServerConnection broker = JMXConnectorFactory.connect(address).getMBeanServerConnection();
    while (true) {
        Thread.sleep(5000 - System.currentTimeMillis() % 5000);
        var line = new StringJoiner(",", "{", "}").add("\"second\":" + (System.currentTimeMillis() + 500) / 1000);
        for (String kind : new String[] {"Produce", "FetchConsumer", "FetchFollower"}) {
            var name = new ObjectName("kafka.network:type=RequestMetrics,name=RequestBytes,request=" + kind);
            line.add("\"%s\":%s".formatted(kind, broker.isRegistered(name) ? broker.getAttribute(name, "Count") : 0));
        }
        var topics = new ObjectName("kafka.server:type=BrokerTopicMetrics,name=TotalProduceRequestsPerSec,topic=*");
        for (ObjectName name : broker.queryNames(topics, null)) {
            line.add("\"%s\":%s".formatted(name.getKeyProperty("topic"), broker.getAttribute(name, "Count")));
        }
        IO.println(line);
    }
}
