package dev.tidewater.kafka;

import dev.tidewater.core.log.Landmark;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/// Sees that a reader goes on in the log that it has read so far. At each new [Contact] it has the reader fetch its
/// last batch again, before any other.
final class Continuity {
    /// What an answer to a question shows.
    enum Finding {
        NOTHING,
        DAMAGE,
        /// The broker has the start of a batch that it cannot find. Its length is bad, or the file was cut short.
        HIDDEN,
        LOSS;

        static Finding lossIf(boolean isLost) {
            return isLost ? LOSS : NOTHING;
        }
    }

    /// What the fetch in flight asks.
    private enum Question {
        /// The records that follow.
        NONE,
        /// The landmark's batch.
        CONTENT,
        /// Whether the log reaches beyond the landmark, after the leader has not shown its batch. One that has yet
        /// to hear from its followers shows too little, but calls an offset out of range only if it is.
        LENGTH,
        /// The same, after the batch has left a hole where compaction may. Only the leader's epochs can tell then.
        EPOCH
    }

    final boolean mayBeCompacted;
    private final long compactionLagMs;
    private final Supplier<OptionalLong> presentMs;
    private @Nullable Landmark seen;
    private @Nullable Landmark first;
    private @Nullable Contact trusted;
    private @Nullable Contact asked;
    private Question question = Question.NONE;
    /// Comes before the question, once the broker has found nothing from the landmark on.
    private @Nullable EdgeSearch search;

    /// @param compactionLag null if the topic is never compacted
    /// @param presentMs by the clock that compaction goes by. While it is empty, no hole is too young.
    Continuity(@Nullable Landmark seen, @Nullable Duration compactionLag, Supplier<OptionalLong> presentMs) {
        this.presentMs = presentMs;
        this.mayBeCompacted = compactionLag != null;
        this.compactionLagMs = compactionLag == null ? 0 : compactionLag.toMillis();
        this.seen = seen;
    }

    /// The last batch that was fetched, or else the one that the reader was opened with.
    @Nullable
    Landmark seen() {
        return seen;
    }

    /// The first batch that was fetched by a reader that was opened with none.
    @Nullable
    Landmark first() {
        return first;
    }

    /// Whether the last fetch was about the landmark, and not for records.
    boolean isAsking() {
        return question != Question.NONE;
    }

    /// Whether it has ever found nothing amiss.
    boolean hasPassed() {
        return trusted != null;
    }

    /// Whether another reader's records go on in the log that this one has read.
    boolean sharesContactWith(Continuity other) {
        return !isAsking() && trusted != null && trusted.equals(other.trusted);
    }

    /// Turns a fetch of records into a question about the landmark, if one is due.
    FetchPartition adapt(FetchPartition fetch, Contact contact) {
        boolean isSame = contact.equals(asked);
        asked = contact;
        if (seen == null || contact.equals(trusted)) {
            pass();
            return fetch;
        }
        if (question == Question.NONE || !isSame) {
            askAnew();
        }
        if (search != null) {
            return fetch.setFetchOffset(search.next());
        }
        return question == Question.CONTENT
                ? fetch.setFetchOffset(seen.offset())
                : fetch.setFetchOffset(seen.offset() + 1).setLastFetchedEpoch(seen.leaderEpoch());
    }

    /// Takes in an answer to a question that came with no error.
    ///
    /// @param emptyUntil the answer proves that the log has no batch from the asked offset up to this one, or is -1
    Finding judge(PartitionData answer, Landmark landmark, long emptyUntil) {
        ByteBuffer fetched = answer.records() instanceof MemoryRecords batches ? batches.buffer() : null;
        if (search != null) {
            search.onAnswer(fetched, emptyUntil);
        } else if (question == Question.CONTENT && emptyUntil > landmark.offset() && !mayLack(landmark)) {
            search = new EdgeSearch(answer.logStartOffset(), landmark.offset());
        } else {
            return Finding.lossIf(showsLoss(answer, fetched, landmark, emptyUntil));
        }
        if (!search.isOver()) {
            return Finding.NOTHING;
        }
        Finding finding = search.hidesBatch() ? Finding.HIDDEN : Finding.LOSS;
        search = null;
        return finding;
    }

    private boolean showsLoss(PartitionData answer, @Nullable ByteBuffer fetched, Landmark landmark, long emptyUntil) {
        if (question != Question.CONTENT) {
            // An epoch may also be missing because compaction left nothing of it. It then ends later.
            boolean diverges = answer.divergingEpoch().epoch() >= 0
                    && answer.divergingEpoch().endOffset() <= landmark.offset();
            if (question == Question.EPOCH) {
                pass();
            } else {
                question = Question.CONTENT;
            }
            return diverges;
        }
        Landmark found = fetched == null ? null : BatchHeaders.first(fetched);
        if (emptyUntil > landmark.offset()) {
            return onHole(landmark);
        } else if (fetched == null || found == null) {
            question = answer.highWatermark() > landmark.offset() ? Question.CONTENT : Question.LENGTH;
            return false;
        } else if (BatchHeaders.baseOffset(fetched) > landmark.offset()) {
            return onHole(landmark);
        }
        pass();
        return landmark.isContradictedBy(found);
    }

    /// Returns whether a hole in the landmark's place is a loss by itself.
    private boolean onHole(Landmark landmark) {
        question = Question.EPOCH;
        return !mayLack(landmark);
    }

    /// Whether compaction may have removed that batch.
    private boolean mayLack(Landmark landmark) {
        boolean isTooYoung = compactionLagMs > 0
                && landmark.whole()
                && presentMs.get().stream().anyMatch(nowMs -> nowMs - landmark.timestampMs() < compactionLagMs);
        return mayBeCompacted && !isTooYoung;
    }

    /// Whether the last fetch was for an offset before the landmark.
    boolean isSearching() {
        return search != null;
    }

    private void askAnew() {
        question = Question.CONTENT;
        search = null;
    }

    /// Ends the questions for this contact.
    void pass() {
        question = Question.NONE;
        search = null;
        trusted = asked;
    }

    /// Has the next fetch ask about the landmark again, whatever its contact.
    void distrust() {
        askAnew();
        trusted = null;
    }

    /// Takes in batches that the reader has accepted.
    void onFetched(ByteBuffer fetched) {
        if (seen == null) {
            first = BatchHeaders.first(fetched);
        }
        Landmark last = BatchHeaders.last(fetched);
        if (last != null && (seen == null || last.offset() >= seen.offset())) {
            seen = last;
        }
    }
}
