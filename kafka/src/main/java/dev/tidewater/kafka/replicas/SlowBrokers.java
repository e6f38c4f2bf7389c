package dev.tidewater.kafka.replicas;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// Finds the brokers that are far slower than their peers. See `journal/slow-brokers.md`.
///
/// There are two signs, and each is a comparison, so general overload gives neither. A slow leader answers late, or
/// keeps all its followers waiting. A slow follower lacks records that the other followers of its leader have. Being
/// out of sync is no sign, because a slow leader drops its healthy followers.
public final class SlowBrokers {
    /// How often the brokers are to be asked. All other times are counted in rounds, so a pause adds to none.
    public static final Duration ROUND = Duration.ofMillis(100);

    /// A broker *trails* if its delay or lag is at least this long, and so many times the median of those compared.
    private static final long LEAST_LAG_MS = 20;

    private static final int TIMES_THE_MEDIAN = 4;
    private static final int RECENT_ROUNDS = 20;
    /// It is slow once it has trailed in so many of the recent rounds. A leader drops its followers only after 3 s.
    private static final int CONVICTING_ROUNDS = 14;
    /// Three brokers give three times the evidence, so their trio is slow once they average so many.
    private static final int TRIOS_CONVICTING_ROUNDS = 9;
    /// Either must also be [#TIMES_THE_MEDIAN] as often as brokers have trailed over this longer time.
    private static final int USUAL_ROUNDS = 100;
    /// It stays slow until it has trailed in at most a third of the recent rounds, so many times in a row.
    private static final int CLEARING_ROUNDS = 50;
    /// It may lead again so long after that. Each relapse doubles it.
    private static final int FIRST_PROBATION_ROUNDS = 300;
    /// A broker that has been well for twice this time has its relapses forgotten.
    private static final int LONGEST_PROBATION_ROUNDS = 64 * FIRST_PROBATION_ROUNDS;

    /// A broker that has died is convicted after more rounds than these, and Kafka takes longer still to drop it.
    private static final int SILENT_ROUNDS = 10;

    private static final class Conduct {
        /// One bit for each recent round.
        int trailed;
        /// A moving average over about [#USUAL_ROUNDS].
        double trailedShare;

        int shownRounds;
        long unheardRounds;
        boolean isSlow;
        /// For how many more rounds it counts as slow in its trio. Unlike [#isSlow], this holds for any number of them.
        int convictedRounds;

        long goodRounds;
        int probationRounds = FIRST_PROBATION_ROUNDS;
        boolean wasSlow;

        /// @param isShown whether an answer shows that it trails. Silence may mean only that the way to it is cut.
        void onRound(boolean trails, boolean isShown) {
            trailed = (trailed << 1 | (trails ? 1 : 0)) & ((1 << RECENT_ROUNDS) - 1);
            trailedShare += ((trails ? 1 : 0) - trailedShare) / USUAL_ROUNDS;
            shownRounds = Math.min(trailedRounds(), isShown ? shownRounds + 1 : shownRounds);
            goodRounds = isSlow && isSuspect() ? 0 : goodRounds + 1;
            isSlow &= goodRounds < CLEARING_ROUNDS;
            wasSlow &= goodRounds < 2 * LONGEST_PROBATION_ROUNDS;
        }

        void onAbsent() {
            trailed = 0;
            goodRounds = 0;
            convictedRounds = 0;
            isSlow = false;
        }

        void onJudged(double usualShare) {
            boolean lasts = isConvicted(usualShare) || (convictedRounds > 0 && isSuspect());
            convictedRounds = lasts ? CLEARING_ROUNDS : Math.max(0, convictedRounds - 1);
        }

        void condemn() {
            probationRounds =
                    wasSlow ? Math.min(2 * probationRounds, LONGEST_PROBATION_ROUNDS) : FIRST_PROBATION_ROUNDS;
            goodRounds = 0;
            isSlow = true;
            wasSlow = true;
        }

        /// Relapses do not lengthen this, or two brokers with a past could leave a slow one in the lead for long.
        boolean isRecovering() {
            return wasSlow && !isSlow && goodRounds < CLEARING_ROUNDS + FIRST_PROBATION_ROUNDS;
        }

        boolean isSuspect() {
            return trailedRounds() > RECENT_ROUNDS / 3;
        }

        /// One late answer is only the end of a pause.
        boolean isConvicted(double usualShare) {
            return trailedRounds() >= Math.max(CONVICTING_ROUNDS, TIMES_THE_MEDIAN * usualShare * RECENT_ROUNDS)
                    && shownRounds > 1;
        }

        int trailedRounds() {
            return Integer.bitCount(trailed);
        }
    }

    private final AnswerDelays delays = new AnswerDelays();
    private final FollowerLags lags = new FollowerLags();
    private final Map<Integer, Conduct> conducts = new TreeMap<>();

    public Verdict onRound(ReplicaMap map, Round round) {
        round.answers().forEach(lags::add);
        Set<Integer> slow = those(conduct -> conduct.isSlow);
        Set<Integer> answerers = round.answerers();
        Map<Integer, Long> delaysMs = delays.in(round);
        for (int leader : answerers) {
            Collection<Long> lagsMs = lags.behind(leader, map).values();
            delaysMs.merge(leader, lagsMs.size() > 1 ? Collections.min(lagsMs) : 0L, Math::max);
        }
        Set<Integer> late = trailing(delaysMs).collect(toUnmodifiableSet());
        // A slow leader serves its followers unevenly, so what it shows of them does not count.
        Set<Integer> lagging = answerers.stream()
                .filter(leader -> !slow.contains(leader)
                        && !late.contains(leader)
                        && !conductOf(leader).isSuspect())
                .flatMap(leader -> trailing(lags.behind(leader, map)))
                .collect(toUnmodifiableSet());
        map.holders().forEach(this::conductOf);
        conducts.forEach((broker, conduct) -> {
            conduct.unheardRounds = answerers.contains(broker) ? 0 : conduct.unheardRounds + 1;
            // One that trailed before it left the in-sync sets was dropped for that, and has not just started.
            boolean isStarting = conduct.trailedRounds() == 0 && map.isCatchingUp(broker);
            if (!map.live().contains(broker) || (!conduct.isSlow && (isStarting || map.isReceiving(broker)))) {
                conduct.onAbsent();
            } else if (!answerers.isEmpty()) {
                boolean isLate = late.contains(broker);
                boolean isLagging = lagging.contains(broker);
                conduct.onRound(isLate || isLagging, isLagging || (isLate && answerers.contains(broker)));
            }
        });
        // Where brokers take turns to trail, none stands out.
        double usualShare = median(
                conducts.values().stream().map(conduct -> conduct.trailedShare).toList(), 0.0);
        conducts.values().forEach(conduct -> conduct.onJudged(usualShare));
        trios(map)
                .forEach(
                        trio -> judgeTogether(trio.stream().map(this::conductOf).toList(), usualShare));
        those(conduct -> conduct.isConvicted(usualShare)).stream()
                .filter(broker -> !sharesWith(slow, broker, map))
                .map(this::conductOf)
                .max(Comparator.comparingInt(Conduct::trailedRounds))
                .ifPresent(Conduct::condemn);
        return new Verdict(
                those(conduct -> conduct.isSlow),
                those(Conduct::isRecovering),
                those(conduct -> conduct.goodRounds >= CLEARING_ROUNDS + conduct.probationRounds),
                slowTrios(map));
    }

    private Set<Set<Integer>> slowTrios(ReplicaMap map) {
        Set<Integer> convicted = those(conduct -> conduct.convictedRounds > 0);
        return trios(map).filter(convicted::containsAll).collect(toUnmodifiableSet());
    }

    private static Stream<Set<Integer>> trios(ReplicaMap map) {
        return map.partitions().values().stream()
                .map(replicas -> Set.copyOf(replicas.order()))
                .filter(brokers -> brokers.size() == Placement.REPLICAS)
                .distinct();
    }

    private static void judgeTogether(List<Conduct> trio, double usualShare) {
        double rounds = trio.stream().mapToInt(Conduct::trailedRounds).average().orElseThrow();
        if (rounds >= Math.max(TRIOS_CONVICTING_ROUNDS, TIMES_THE_MEDIAN * usualShare * RECENT_ROUNDS)
                && trio.stream().allMatch(conduct -> conduct.isSuspect() && conduct.shownRounds > 1)) {
            trio.forEach(conduct -> conduct.convictedRounds = CLEARING_ROUNDS);
        }
    }

    /// The brokers that have not answered lately. One that is slow as well may be dead.
    public Set<Integer> silent() {
        return those(conduct -> conduct.unheardRounds >= SILENT_ROUNDS);
    }

    private static Stream<Integer> trailing(Map<Integer, Long> lagsMs) {
        long leastMs = Math.max(LEAST_LAG_MS, TIMES_THE_MEDIAN * median(lagsMs.values(), 0L));
        return lagsMs.entrySet().stream()
                .filter(lag -> lag.getValue() >= leastMs)
                .map(Map.Entry::getKey);
    }

    /// Of two in the middle, it is the lesser.
    private static <T extends Comparable<T>> T median(Collection<T> values, T ofNone) {
        return values.stream()
                .sorted()
                .skip((values.size() - 1) / 2)
                .findFirst()
                .orElse(ofNone);
    }

    /// Only one replica of a partition is slow at a time, or the load that one sheds could bring down the next.
    private static boolean sharesWith(Set<Integer> slow, int broker, ReplicaMap map) {
        return map.partitions().values().stream()
                .map(Replicas::order)
                .anyMatch(order -> order.contains(broker) && !Collections.disjoint(order, slow));
    }

    private Conduct conductOf(int broker) {
        return conducts.computeIfAbsent(broker, _ -> new Conduct());
    }

    private Set<Integer> those(Predicate<Conduct> test) {
        return conducts.keySet().stream()
                .filter(broker -> test.test(conductOf(broker)))
                .collect(toUnmodifiableSet());
    }
}
