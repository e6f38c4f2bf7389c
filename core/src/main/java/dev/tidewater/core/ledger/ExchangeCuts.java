package dev.tidewater.core.ledger;

import dev.tidewater.core.model.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/// Works out the exchanges' part of a bin's [Cut] while it has [OpenSenders]. The records about that part come in any
/// order, so each only adds to it: an exchange's ordinal counts what is known to be acknowledged.
public record ExchangeCuts(List<Channel> channels) {
    /// The cut after a release whose exchange records are not all acknowledged. Followers keep nothing that a mark
    /// counts, so a successor may have to send again from there. It compares digests once it knows that.
    Cut afterOpenRelease(Cut before, Cut released, IntToLongFunction marked) {
        List<Long> ordinals = new ArrayList<>(released.ordinals());
        List<Integer> digests = new ArrayList<>(released.digests());
        forEachExchange(channel -> {
            boolean hasSent =
                    released.ordinals().get(channel) > before.ordinals().get(channel);
            ordinals.set(channel, Math.max(before.ordinals().get(channel), marked.applyAsLong(channel)));
            digests.set(
                    channel,
                    hasSent || ordinals.get(channel) > before.ordinals().get(channel)
                            ? 0
                            : before.digests().get(channel));
        });
        return released.withOutput(ordinals, digests, before.witnesses());
    }

    /// The first cut, with the other's count and digest for each exchange where that one knows more, and
    /// with the witnesses of both.
    Cut raised(Cut cut, Cut other) {
        List<Long> ordinals = new ArrayList<>(cut.ordinals());
        List<Integer> digests = new ArrayList<>(cut.digests());
        forEachExchange(channel -> {
            long count = other.ordinals().get(channel);
            if (count > ordinals.get(channel) || (count == ordinals.get(channel) && digests.get(channel) == 0)) {
                ordinals.set(channel, count);
                digests.set(channel, other.digests().get(channel));
            }
        });
        return cut.withOutput(
                ordinals,
                digests,
                cut.witnesses().isEmpty() && other.witnesses().isEmpty()
                        ? List.of()
                        : Stream.concat(cut.witnesses().stream(), other.witnesses().stream())
                                .distinct()
                                .toList());
    }

    /// The cut of a tenure that has sent to exchanges before it was compared with them. Its counts would hide its
    /// predecessors' witnesses, so they become witnesses too, and the next owner sends again from where it began.
    public Cut uncompared(Cut start, Cut end) {
        List<Long> ordinals = new ArrayList<>(end.ordinals());
        List<Integer> digests = new ArrayList<>(end.digests());
        List<Cut.Witness> witnesses = new ArrayList<>(end.witnesses());
        forEachExchange(channel -> {
            if (end.ordinals().get(channel) > start.ordinals().get(channel)) {
                witnesses.add(new Cut.Witness(channel, ordinals.get(channel), digests.get(channel), end.timeMs()));
                ordinals.set(channel, start.ordinals().get(channel));
                digests.set(channel, start.digests().get(channel));
            }
        });
        return end.withOutput(ordinals, digests, witnesses);
    }

    private void forEachExchange(IntConsumer action) {
        for (int channel = 0; channel < channels.size(); channel++) {
            if (channels.get(channel) instanceof Channel.Exchange) {
                action.accept(channel);
            }
        }
    }
}
