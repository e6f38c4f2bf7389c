package dev.tidewater.kafka;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;

/// Chooses the broker to ask for metadata: the one that has waited longest for its turn.
///
/// Usually only a few take turns, so that their connections stay open and a request costs no login. Each process has
/// its
/// own few. The others join in once those have all been asked about one trouble, or when every broker's word is needed.
final class MetadataTurns {
    /// Calm requests are 5 s apart, and a connection is closed after 60 idle seconds.
    private static final int FEW = 8;

    private final List<Broker> bootstrap;
    /// In a random order: the live brokers, and the bootstrap addresses in case all of those have moved.
    private final List<Broker> candidates = new ArrayList<>();

    private final Map<Broker, Long> lastTurns = new HashMap<>();
    private long turn;
    private long lastCalmTurn;
    private boolean needsAll;

    MetadataTurns(List<Broker> bootstrap) {
        this.bootstrap = bootstrap;
        bootstrap.forEach(this::add);
    }

    private void add(Broker broker) {
        if (lastTurns.putIfAbsent(broker, 0L) == null) {
            candidates.add(ThreadLocalRandom.current().nextInt(candidates.size() + 1), broker);
        }
    }

    void onListed(Collection<Broker> live) {
        live.forEach(this::add);
        lastTurns.keySet().removeIf(broker -> !live.contains(broker) && !bootstrap.contains(broker));
        candidates.removeIf(broker -> !lastTurns.containsKey(broker));
    }

    /// Lets any broker have the next turn.
    void widen() {
        needsAll = true;
    }

    /// @param isCalm whether only the metadata's age calls for the request
    /// @param ask returns whether the broker could be asked
    void next(boolean isCalm, Predicate<Broker> ask) {
        turn++;
        lastCalmTurn = isCalm ? turn : lastCalmTurn;
        List<Broker> eligible = candidates.stream()
                .limit(needsAll || turn - lastCalmTurn > FEW ? candidates.size() : FEW)
                .sorted(Comparator.comparing(lastTurns::get))
                .toList();
        needsAll = false;
        for (Broker broker : eligible) {
            lastTurns.put(broker, turn);
            if (ask.test(broker)) {
                return;
            }
        }
    }
}
