package dev.tidewater.core.model;

import dev.tidewater.core.log.Partition;
import java.util.Collection;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Keeps the names that a job makes up apart from all others. They end in the number of an incarnation, and users may
/// end their own names in a number too.
public final class TopicNames {
    private TopicNames() {}

    /// The first incarnation after `last` whose topics can have none of the names that are taken.
    public static int freeIncarnation(String job, int last, Collection<String> taken) {
        Set<String> endings = taken.stream()
                .map(TopicNames::asKafkaCompares)
                .filter(name -> name.startsWith(asKafkaCompares(job) + "."))
                .map(name -> name.substring(name.lastIndexOf('.') + 1))
                .collect(Collectors.toSet());
        return IntStream.iterate(last + 1, each -> each + 1)
                .filter(each -> !endings.contains(Integer.toString(each)))
                .findFirst()
                .orElseThrow();
    }

    /// A topic that the job's code names, and that the layout needs for something else.
    public static Optional<String> clashIn(Layout layout) {
        Stream<String> ofStages = layout.stages().stream()
                .filter(stage -> stage.kind() != Stage.Kind.BRIDGE)
                .flatMap(stage -> Stream.concat(
                        Stream.of(stage.topic()),
                        Stream.ofNullable(stage.annex()).map(Annex::topic)));
        Stream<String> ofCluster = Stream.concat(
                        Stream.of(layout.clusterLedger(), layout.pulse()), layout.tableLogs().stream())
                .map(Partition::topic);
        Stream<String> named = Stream.concat(
                        layout.stages().stream()
                                .flatMap(stage -> stage.sinks(0).stream())
                                .map(Partition::topic),
                        layout.existingTopics().stream())
                .distinct();
        Set<String> seen = new HashSet<>();
        return Stream.concat(Stream.concat(ofCluster, ofStages), named)
                .filter(name -> !seen.add(asKafkaCompares(name)))
                .findFirst();
    }

    private static String asKafkaCompares(String name) {
        return name.replace('_', '.');
    }
}
