package dev.tidewater.tools.bench;

import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.coordinator.view.StatusView.WorkerView;
import dev.tidewater.core.message.Account;
import dev.tidewater.node.Operator;
import dev.tidewater.node.config.UserError;
import dev.tidewater.tools.load.Latencies.Phase;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/// Keeps every worker's account of each second of a run, and shows where the time went in the slowest.
final class AccountLog implements AutoCloseable {
    private static final int SECONDS_SHOWN = 8;

    private record Entry(long second, WorkerView worker, Account account) {}

    private final List<Entry> entries = new CopyOnWriteArrayList<>();
    /// By second.
    private final NavigableMap<Long, Integer> binsWithoutStandby = new ConcurrentSkipListMap<>();
    private final ScheduledExecutorService poller = Executors.newSingleThreadScheduledExecutor();

    AccountLog(Operator operator) {
        var _ = poller.scheduleAtFixedRate(() -> poll(operator), 0, 1, TimeUnit.SECONDS);
    }

    private void poll(Operator operator) {
        try {
            StatusView status = operator.status();
            binsWithoutStandby.put(Instant.now().getEpochSecond(), status.binsWithoutStandby());
            for (WorkerView worker : status.workers()) {
                if (worker.account() != null) {
                    entries.add(new Entry(Instant.now().getEpochSecond(), worker, worker.account()));
                }
            }
        } catch (UserError _) {
            // No coordinator leads in this second.
        }
    }

    /// The median second and the slowest ones, with times in milliseconds and the longest stretch after a slash.
    String table(Phase phase) {
        List<Entry> slowestFirst = entries.stream()
                .filter(entry -> entry.second() >= phase.from() && entry.second() < phase.to())
                .filter(entry -> entry.worker().p99Us() > 0)
                .sorted(Comparator.comparingLong(entry -> -entry.worker().p99Us()))
                .toList();
        if (slowestFirst.isEmpty()) {
            return "";
        }
        return "median: " + line(slowestFirst.get(slowestFirst.size() / 2), phase)
                + slowestFirst.stream()
                        .limit(SECONDS_SHOWN)
                        .map(entry -> line(entry, phase))
                        .collect(Collectors.joining())
                + "busy in the last window, %%: %s%n".formatted(busyPercents(phase.to()))
                + "bins without a warm standby, second by second: %s%n"
                        .formatted(binsWithoutStandby
                                .subMap(phase.from(), phase.to())
                                .values());
    }

    /// By worker: all of its time but the idle.
    private Map<String, Long> busyPercents(long untilSecond) {
        return entries.stream()
                .filter(entry -> entry.second() >= untilSecond - Case.WINDOW_SECONDS && entry.second() < untilSecond)
                .collect(Collectors.groupingBy(
                        entry -> entry.worker().name(),
                        TreeMap::new,
                        Collectors.collectingAndThen(
                                Collectors.averagingDouble(entry -> busyShare(entry.account())),
                                share -> Math.round(100 * share))));
    }

    private static double busyShare(Account account) {
        long allUs =
                account.spentUs().values().stream().mapToLong(Long::longValue).sum();
        return 1 - account.spentUs().getOrDefault(Account.Activity.IDLE, 0L) / (double) Math.max(allUs, 1);
    }

    /// Each worker's lag and bins, for the seconds in which some worker is a second behind.
    String lags(Phase phase) {
        return entries.stream()
                .collect(Collectors.groupingBy(
                        Entry::second, TreeMap::new, Collectors.mapping(Entry::worker, Collectors.toList())))
                .subMap(phase.from(), phase.to())
                .entrySet()
                .stream()
                .filter(second -> second.getValue().stream().anyMatch(worker -> worker.lagMs() >= 1000))
                .map(second -> second.getValue().stream()
                        .map(worker -> "%.1f/%d".formatted(worker.lagMs() / 1e3, worker.bins()))
                        .collect(Collectors.joining(" ", second.getKey() - phase.from() + " s, lag/bins: ", "\n")))
                .collect(Collectors.joining());
    }

    private static String line(Entry entry, Phase phase) {
        Account account = entry.account();
        return "%d s %s: apply %d, send %d; %s; held by %s; %s%n"
                .formatted(
                        entry.second() - phase.from(),
                        entry.worker().name(),
                        account.applyP99Us() / 1000,
                        account.sendP99Us() / 1000,
                        shares(account.spentUs(), account.longestUs()),
                        shares(account.heldUs(), Map.of()),
                        String.valueOf(account.costs()).toLowerCase(Locale.ROOT));
    }

    private static <K extends Enum<K>> String shares(Map<K, Long> us, Map<K, Long> longestUs) {
        String text = us.entrySet().stream()
                .filter(each -> each.getValue() >= 1000)
                .map(each -> each.getKey().name().toLowerCase(Locale.ROOT) + " " + each.getValue() / 1000
                        + (longestUs.isEmpty() ? "" : "/" + longestUs.getOrDefault(each.getKey(), 0L) / 1000))
                .collect(Collectors.joining(", "));
        return text.isEmpty() ? "nothing" : text;
    }

    @Override
    public void close() {
        poller.shutdownNow();
    }
}
