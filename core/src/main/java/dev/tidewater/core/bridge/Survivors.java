package dev.tidewater.core.bridge;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Reuse;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.progress.Salvage;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.internal.graph.PartitionKeys;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Finds out which stale copies of a partition that has gone back are those of surviving records.
///
/// A log loses its tail. So a record that equals its copy has survived with all before it, and one that differs has
/// come since the loss with all after it. Between the two, nothing tells whether a removed record was the copy's
/// original.
public final class Survivors implements AutoCloseable {
    private static final int STEPS_AT_ONCE = 20_000;

    /// Names the partition and its copies.
    ///
    /// @param salvage has the doubts of earlier losses only
    /// @param from all offsets before it are known to have survived
    public record Question(Stage bridge, int partition, Salvage salvage, long from) {}

    /// The copies before `provenTo` are those of survivors, and those from `possibleTo` on are not.
    public record Answer(long provenTo, long possibleTo) {}

    private final CompletableFuture<Answer> answer = new CompletableFuture<>();
    private final Log log;
    private final Question question;
    private final boolean isKeyless;
    private final StaleCopies stale;
    private final StaleCopies.Search copies;
    private @Nullable OutsideReader originals;
    private long position;
    private long provenTo;
    private long possibleTo;

    public Survivors(Log log, Layout layout, Question question) {
        Stage home = layout.stage(layout.stageOf(question.bridge().root()));
        this.log = log;
        this.question = question;
        this.isKeyless =
                PartitionKeys.areGiven(layout.graph(), question.bridge().topic());
        this.stale = new StaleCopies(log, new Signer(layout.spec()), home, question.salvage(), Reuse.NONE);
        this.copies = stale.search(question.partition());
        this.position = question.from();
        this.provenTo = position;
        this.possibleTo = position;
    }

    public CompletableFuture<Answer> answer() {
        return answer;
    }

    public void advance() {
        try {
            int steps = 0;
            while (!answer.isDone() && steps < STEPS_AT_ONCE && step()) {
                steps++;
            }
        } catch (LogGapException e) {
            answer.completeExceptionally(e);
        }
        if (answer.isDone()) {
            close();
        }
    }

    /// Returns whether it got any further.
    private boolean step() {
        long end = question.salvage().end(question.partition());
        List<StaleCopy> found = position < end ? copies.first(position, end) : List.of();
        if (found == null) {
            return stale.advance(1, 0);
        }
        if (found.isEmpty()) {
            return conclude();
        }
        position = found.getFirst().offset();
        if (originals == null) {
            originals = new OutsideReader(
                    log, question.bridge().partition(question.partition()), position, null, _ -> true);
        }
        LogRecord original = originals.peek();
        if (originals.position() > position) {
            return judge(found, null, position < originals.removedTo());
        }
        if (original == null) {
            return false;
        }
        if (original.offset() == position) {
            return judge(found, original, false);
        }
        originals.advance();
        return true;
    }

    /// @param original null if the offset is a marker's, or if its record was aborted or `isRemoved`
    private boolean judge(List<StaleCopy> found, @Nullable LogRecord original, boolean isRemoved) {
        List<StaleCopy> trusted = found.stream()
                .filter(each -> each.isTrustedBy(question.salvage()))
                .toList();
        position++;
        if (trusted.isEmpty()) {
            return true;
        }
        if (isRemoved) {
            possibleTo = position;
        } else if (original != null && trusted.stream().anyMatch(copy -> copy.isCopyOf(original, isKeyless))) {
            provenTo = position;
            possibleTo = position;
        } else if (trusted.stream().noneMatch(StaleCopy::isTooLarge)) { // That has only a part of its original.
            return conclude();
        }
        return true;
    }

    private boolean conclude() {
        return answer.complete(new Answer(provenTo, possibleTo));
    }

    @Override
    public void close() {
        stale.close();
        copies.forget();
        if (originals != null) {
            originals.close();
            originals = null;
        }
    }
}
