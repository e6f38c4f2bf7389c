package dev.tidewater.tools.bench;

import com.sun.tools.attach.AttachNotSupportedException;
import com.sun.tools.attach.VirtualMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import javax.management.JMException;
import javax.management.ObjectName;
import javax.management.remote.JMXConnector;
import javax.management.remote.JMXConnectorFactory;
import javax.management.remote.JMXServiceURL;

/// Counts what a phase costs the engine and the brokers: CPU time, wake-ups, and the requests of all clients, the
/// load's too. Those come from the brokers' own metrics.
final class UsageMeter implements AutoCloseable {
    static final String ENGINE_CORES = "engine_cores";

    /// Each figure, with Kafka's name for the requests that it counts.
    private static final List<Map.Entry<String, String>> REQUESTS = List.of(
            Map.entry("appends_per_s", "Produce"),
            Map.entry("fetches_per_s", "FetchConsumer"),
            Map.entry("replica_fetches_per_s", "FetchFollower"));

    private final Engine engine;
    private final List<Long> brokers;
    private final List<JMXConnector> metrics = new ArrayList<>();
    private Map<String, Double> first = Map.of();
    private Map<Path, Long> firstWakeUps = Map.of();
    private long startNs;

    /// It loads code into the brokers, so it is made well before the phase.
    @SuppressWarnings("BanJNDI") // The other end is a process that this command started.
    UsageMeter(Engine engine, List<Long> brokers) throws IOException {
        this.engine = engine;
        this.brokers = brokers;
        for (long pid : brokers) {
            metrics.add(JMXConnectorFactory.connect(addressOf(pid)));
        }
        start();
    }

    /// That address admits only clients on this machine.
    private static JMXServiceURL addressOf(long pid) throws IOException {
        VirtualMachine broker;
        try {
            broker = VirtualMachine.attach(Long.toString(pid));
        } catch (AttachNotSupportedException e) {
            throw new IOException(e);
        }
        try {
            return new JMXServiceURL(broker.startLocalManagementAgent());
        } finally {
            broker.detach();
        }
    }

    void start() throws IOException {
        startNs = System.nanoTime();
        first = totals();
        firstWakeUps = Processors.wakeUps(engine.pids());
    }

    /// What each second has cost since [#start].
    Map<String, Double> figures() throws IOException {
        double seconds = (System.nanoTime() - startNs) / 1e9;
        Map<String, Double> figures = totals();
        figures.replaceAll((name, total) -> (total - first.getOrDefault(name, 0.0)) / seconds);
        // By thread, since one that has ended takes its whole count with it.
        long wakeUps = Processors.wakeUps(engine.pids()).entrySet().stream()
                .mapToLong(thread -> Math.max(0, thread.getValue() - firstWakeUps.getOrDefault(thread.getKey(), 0L)))
                .sum();
        figures.put("engine_wake_ups_per_s", wakeUps / seconds);
        return figures;
    }

    private Map<String, Double> totals() throws IOException {
        Map<String, Double> totals = new LinkedHashMap<>();
        totals.put(ENGINE_CORES, Processors.cpuSeconds(engine.pids()));
        totals.put("broker_cores", Processors.cpuSeconds(brokers));
        totals.putAll(engine.storeTotals());
        for (Map.Entry<String, String> kind : REQUESTS) {
            for (JMXConnector broker : metrics) {
                double count = count(broker, kind.getValue());
                totals.merge("requests_per_s", count, Double::sum);
                totals.merge(kind.getKey(), count, Double::sum);
            }
        }
        return totals;
    }

    private static double count(JMXConnector broker, String request) throws IOException {
        try {
            ObjectName times = new ObjectName("kafka.network:type=RequestMetrics,name=TotalTimeMs,request=" + request);
            return ((Number) broker.getMBeanServerConnection().getAttribute(times, "Count")).doubleValue();
        } catch (JMException e) {
            throw new IOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        for (JMXConnector broker : metrics) {
            broker.close();
        }
    }
}
