package dev.tidewater.core.model;

import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.log.Partition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The operators between one keying and the next, with the lanes that feed them.
///
/// @param root the id of the source or exchange node that it starts at
/// @param sinkPartitions how many of each sink it writes to. That is as many as its lanes, until a resize adds some.
/// @param channels the rejects first, then the other sinks, then the rest
/// @param formerChannels what those were before each upgrade that added some, oldest first
/// @param isAdded whether an upgrade has added the stage, and no resize has given it a first state since
/// @param annex null unless it is a source with more lanes than partitions
/// @param series those of its present channels
public record Stage(
        int index,
        Kind kind,
        String topic,
        int root,
        int lanes,
        int binsPerLane,
        int sinkPartitions,
        List<Channel> channels,
        List<List<Channel>> formerChannels,
        boolean isAdded,
        @Nullable Annex annex,
        Series series) {
    /// The index of the rejects among the channels.
    public static final int REJECTS = 0;
    /// The bin of each lane that, besides its keys, handles keyless records and forwards.
    public static final int HOUSEKEEPING_BIN = 0;

    /// What a stage's lanes are.
    public enum Kind {
        /// A topic that producers write to. Its time is the log's.
        SOURCE,
        /// A topic that earlier stages write to. Its time comes from frontier records.
        EXCHANGE,
        /// Somebody else's topic, which is never written to. Every record is forwarded.
        BRIDGE
    }

    /// @param strands of each bin
    public Stage(
            int index,
            Kind kind,
            String topic,
            int root,
            int lanes,
            int binsPerLane,
            int sinkPartitions,
            List<Channel> channels,
            List<List<Channel>> formerChannels,
            boolean isAdded,
            @Nullable Annex annex,
            int strands) {
        this(
                index,
                kind,
                topic,
                root,
                lanes,
                binsPerLane,
                sinkPartitions,
                channels,
                formerChannels,
                isAdded,
                annex,
                seriesOf(channels, strands));
    }

    private static Series seriesOf(List<Channel> channels, int strands) {
        int sinks =
                (int) channels.stream().filter(Channel.Sink.class::isInstance).count();
        return new Series(channels.size(), sinks, strands);
    }

    /// How many each of its bins has. See [Series].
    public int strands() {
        return series.strands();
    }

    public Partition partition(int lane) {
        return new Partition(annex != null && lane >= annex.firstLane() ? annex.topic() : topic, lane);
    }

    /// Whether a partition is one of its lanes, or of the topic that it bridges.
    public boolean reads(Partition partition) {
        return partition.equals(partition(partition.index()));
    }

    /// How many of its lanes are in its [#topic]. The others are in its [Annex].
    public int partitions() {
        return annex == null ? lanes : annex.firstLane();
    }

    /// The partitions that a lane's bins write exactly once, in the order of the channels.
    public List<Partition> sinks(int lane) {
        return channels.stream()
                .filter(Channel.Sink.class::isInstance)
                .map(channel -> new Partition(((Channel.Sink) channel).topic(), lane % sinkPartitions))
                .toList();
    }

    /// Its present channels, or the former ones, whichever are so many.
    public List<Channel> channelsWhenThereWere(int count) {
        return formerChannels.stream()
                .filter(former -> former.size() == count)
                .findAny()
                .orElse(channels);
    }

    /// Likewise its series.
    public Series seriesWhenThereWere(int count) {
        return formerChannels.stream()
                .map(former -> seriesOf(former, strands()))
                .filter(former -> former.count() == count)
                .findAny()
                .orElse(series);
    }

    /// The lane that Kafka's Java client picks for a key with this [KeyHash].
    public int laneOf(int keyHash) {
        return KeyHash.partitionOf(keyHash, lanes);
    }

    /// The bin within its lane of a key with this [KeyHash]. Each bin is a range of hashes.
    public int binOf(int keyHash) {
        return (int) (((long) (keyHash & Integer.MAX_VALUE) * binsPerLane) >>> 31);
    }

    /// The number by which users know a bin, unique within the stage.
    public int binNumber(int lane, int bin) {
        return lane * binsPerLane + bin;
    }

    /// The strand within its bin of a key with this [KeyHash]. Each is a range of hashes too.
    public int strandOf(int keyHash) {
        long withinBin = ((long) (keyHash & Integer.MAX_VALUE) * binsPerLane) & Integer.MAX_VALUE;
        return (int) ((withinBin * strands()) >>> 31);
    }

    /// What an output's header has for its bin. It is unique within the stage, and for strand 0 it is the bin's number.
    public int strandNumber(int lane, int bin, int strand) {
        return binNumber(lane, bin) + strand * lanes * binsPerLane;
    }

    /// The strand within its bin that a [#strandNumber] names. It is 0 for a number that the stage does not have.
    public int strandNamedBy(int strandNumber) {
        int strand = strandNumber / (lanes * binsPerLane);
        return strand > 0 && strand < strands() ? strand : 0;
    }

    /// The [#binNumber] that it names.
    public int binNamedBy(int strandNumber) {
        return strandNumber - strandNamedBy(strandNumber) * lanes * binsPerLane;
    }

    /// That bin within a lane, or a number outside the lane.
    public int binNamedBy(int strandNumber, int lane) {
        return binNamedBy(strandNumber) - binNumber(lane, 0);
    }
}
