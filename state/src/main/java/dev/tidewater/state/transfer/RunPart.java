package dev.tidewater.state.transfer;

import static java.util.Objects.requireNonNull;

import dev.tidewater.state.files.Run;
import dev.tidewater.state.format.Spans;
import dev.tidewater.state.format.StorePlace;

/// The bytes of a run that are wanted from the store.
record RunPart(Run run, StorePlace place, int length) implements Spans.Item {
    static RunPart whole(Run run) {
        return new RunPart(run, requireNonNull(run.stored()), run.info.length());
    }

    static RunPart index(Run run) {
        StorePlace start = requireNonNull(run.stored());
        return new RunPart(
                run, new StorePlace(start.file(), start.offset() + run.info.indexOffset()), run.info.indexLength());
    }
}
