package dev.tidewater.core.bin;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.log.Slice;
import dev.tidewater.core.wire.Total;
import dev.tidewater.internal.graph.Combination;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.RejectedChange;
import dev.tidewater.internal.sharing.Trials;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/// The call of a stage's [Links] that the input in a [Frame] gets. Events, waiting records, totals, timers and rows all
/// reach job code through it. A [Program] sets it anew for each input, and [Suspects] may make it again.
final class Call implements Runnable {
    enum Kind {
        /// An event, or a record of an exchange. The content is its value.
        RECORD,
        /// The content is a [Total].
        TOTAL,
        TIMER,
        /// A built-in operator's own timer, with nothing downstream of it.
        MUTED_TIMER,
        /// A row of a [WindowTable]. The content is its total, and the tag its start.
        CLOSING,
        /// Tells a table's joins that a record has been rejected.
        MARK,
        /// Only decodes the key.
        KEY
    }

    private final Frame frame;
    private final Links links;
    private final Graph graph;
    private final int version;
    private final @Nullable Combination combination;
    private final Runnable once = this::runOnce;
    private final BooleanSupplier undo = this::undoTrial;

    private Kind kind = Kind.KEY;
    private int node;
    private long tag;

    Call(Frame frame, Links links, Graph graph, int root, int version) {
        this.frame = frame;
        this.links = links;
        this.graph = graph;
        this.version = version;
        this.combination = Combination.at(graph, root);
    }

    Call of(Kind next) {
        if (kind != next) { // Storing a reference costs far more than loading one.
            kind = next;
        }
        return this;
    }

    Call with(Slice bytes) {
        frame.content.set(bytes.array(), bytes.offset(), bytes.length());
        return this;
    }

    /// @param operator its number in the graph
    Call at(int operator, long itsTag) {
        node = operator;
        tag = itsTag;
        return this;
    }

    @Override
    public void run() {
        if (kind == Kind.RECORD ? links.recordsShareValues : links.sharesValues) {
            Trials.run(once, undo);
        } else {
            runOnce();
        }
    }

    private void runOnce() {
        if (kind == Kind.RECORD) {
            links.root.decodeAndPass(frame, frame.content);
        } else {
            runOnKey(links.root.decodeKey(frame));
        }
    }

    private void runOnKey(Object key) {
        switch (kind) {
            case TOTAL -> merge(Total.read(frame.content));
            case TIMER -> requireNonNull(links.keyed.get(node)).link().onTimer(frame, key, tag);
            case MUTED_TIMER ->
                requireNonNull(requireNonNull(links.keyed.get(node)).muted()).onTimer(frame, key, tag);
            case CLOSING -> requireNonNull(links.windows.get(node)).link().close(frame, key, tag, frame.content);
            case MARK -> links.root.accept(frame, key, RejectedChange.MARK);
            case KEY, RECORD -> {}
        }
    }

    private void merge(Total total) {
        if (combination == null || total.version() != version) {
            throw new IllegalArgumentException("another version of the job added them up");
        }
        OperatorLink.Windowing link = requireNonNull(links.windows.get(graph.numberOf(combination.window())))
                .link();
        total.windows().forEach((startMs, part) -> link.merge(frame, startMs, part));
    }

    /// A call that was abandoned stays so, also if the job's code caught that.
    private boolean undoTrial() {
        if (frame.isCold || frame.failure != null) {
            return false;
        }
        frame.undo();
        return true;
    }
}
