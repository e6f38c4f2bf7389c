package dev.tidewater.node;

import java.util.List;
import java.util.stream.Stream;

/// Tells a node's JIT compiler where to cut the hot paths. It changes no result; see `journal/blocks-and-links.md`.
public final class CompilerAdvice {
    private static final List<String> APART = List.of(
            // Inlined whole, the path of a request to Kafka takes seconds to compile, again and again.
            "kafka.Producer::*",
            "kafka.Connection::*",
            // So do these, which run only once for many events.
            "kafka.Fetcher::*",
            "core.worker.cursor.Cursors::*",
            "core.worker.lane.*::*",
            "core.worker.checkpoint.*::*",
            "core.bin.Sorting::*",
            // Closings and later stages meet new cases for long, and each would have all of this compiled again.
            "core.bin.DueRunner::apply*",
            "core.bin.DueRunner::closeRows",
            "core.bin.DueRunner::fire",
            "core.bin.WindowCloser::close*",
            "core.bin.WindowTables::sortStep",
            "core.bin.WindowTables::onClosed",
            "core.bin.Call::runOnKey",
            "core.bin.Agenda::add",
            "core.bin.Agenda::keep",
            "core.bin.Agenda::prepare*",
            "core.bin.Agenda::remove",
            "core.worker.cursor.Timetable::apply*",
            "core.worker.cursor.Dispatcher::deliver*",
            "core.worker.combine.*::step*",
            "api.ProtobufCodec::*code",
            // Each caller would get a copy of an event's whole path, and each rare case would discard them all.
            "core.bin.BinRunner::apply",
            "core.bin.FrameWindows::keep",
            "state.cache.CachedBin::put",
            "state.cache.CachedBin::makeWritable",
            "core.bin.Frame::readByName",
            "core.input.EventBlock::beginStretch",
            // A move takes branches here that were never taken. Inlined, that would discard an event's whole path.
            "core.worker.holding.Holding::accept",
            "core.bridge.Ferry::copy",
            "core.bridge.Ferry::appendCopy",
            // The compiler inlines only so much into one method, and what comes last is left to allocate. So each
            // function, window and codec is a method of its own, with the engine's work outside.
            "core.bin.RootLink*::decodeAndPass",
            "core.bin.KeyedLink*::accept",
            "core.bin.WindowLink*::accept",
            "core.bin.SinkLink*::accept",
            "core.bin.SendLink*::accept",
            "core.bin.Frame::read",
            "core.bin.FrameCells::write",
            "core.bin.FrameWindows::open",
            "core.bin.Profiler::charge",
            "core.bin.Profiler::start",
            "core.bin.Profiler::keep",
            "core.bin.WindowLink*::readCell",
            "core.bin.*::dropReplaced",
            "core.bin.FrameWindows::find",
            "core.bin.Committer::finish");

    /// Only within their callers do these know their states and codecs, and only there can their objects be left out.
    private static final List<String> INLINED = List.of(
            "core.bin.KeyedLink*::get",
            "core.bin.KeyedLink*::put",
            "core.bin.KeyedLink*::emit",
            "core.bin.KeyedLink*::numberOf",
            "core.bin.WindowLink*::total",
            "core.bin.WindowLink*::update",
            "core.bin.WindowLink*::open",
            "core.bin.WindowLink*::encode",
            "core.bin.WindowLink*::decode",
            "core.bin.RootLink*::decodeValue",
            "core.bin.RootLink*::decodeKey",
            "core.bin.BinRunner::begin",
            "core.bin.ForkLink*::accept",
            "core.bin.TransformLink*::accept",
            "api.FixedWindowing$Adding::add",
            "api.ProtobufRecordCodec::*",
            "api.PlainFields::list",
            "api.PlainFields::number",
            "api.PlainFields::readShort",
            "api.PlainFields::varint",
            "api.PlainFields::varintsBefore",
            "api.PlainFields::takes",
            "api.PlainFields::shortVarint",
            "api.NumberField::write",
            "internal.graph.Varints::put*",
            // The way from a frame to its cells and rows, and back, is many small steps.
            "core.bin.Frame::begin",
            "core.bin.FrameCells::readForeseen",
            "core.bin.FrameCells::commit",
            "core.bin.FrameWindows::commit",
            "core.bin.WindowIndex::find",
            "core.bin.Committer::commit",
            "core.bin.Committer::commitOutputs",
            "core.bin.Committer::finishTimer",
            "core.bin.Committer::produceOutputs",
            "state.cache.CachedBin::getForeseen",
            "state.cache.CachedBin::overwrite",
            "state.memory.Cell::copyValueIfUsed",
            "state.memory.Cell::copy",
            "state.memory.Cell::setValue");

    /// Timers come in rare crowds, and must be fast from the first. An event's own path must not be among these:
    /// compiled early, its small methods are later too large to be inlined.
    private static final List<String> EARLY = List.of(
            "Agenda*",
            "BoundedCover",
            "Draft",
            "Due*",
            "Entries",
            "HashChains",
            "KeyTable",
            "Moment",
            "RecordOrder",
            "Shelf",
            "Sorting",
            "TimerSet",
            "WindowCloser",
            "WindowTables",
            "SendLink*",
            "SinkLink*");

    private static final List<String> COMMANDS = Stream.of(
                    Stream.of("quiet"),
                    APART.stream().map("dontinline,dev.tidewater."::concat),
                    INLINED.stream().map("inline,dev.tidewater."::concat),
                    EARLY.stream().map("CompileThresholdScaling,dev.tidewater.core.bin.%s::*,0.1"::formatted))
            .flatMap(commands -> commands.map("-XX:CompileCommand="::concat))
            .toList();

    /// By default a method is not inlined once it has been compiled to 2,500 bytes, which the collector's barriers soon
    /// fill. The cuts above keep the results small enough. See `journal/event-budget.md`.
    private static final String INLINE_COMPILED = "-XX:InlineSmallCode=8000";

    public static final List<String> FLAGS =
            Stream.concat(COMMANDS.stream(), Stream.of(INLINE_COMPILED)).toList();

    private CompilerAdvice() {}
}
