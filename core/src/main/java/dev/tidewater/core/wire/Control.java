package dev.tidewater.core.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Erasure;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import java.util.Arrays;

/// A record of Tidewater's own in a lane. It has no key and a header named [#HEADER]. Its value is null for a
/// tick, and otherwise a byte for its kind and version, its fields, and a signature.
public sealed interface Control {
    String HEADER = "tidewater.control";

    /// Only moves a source lane's time on.
    record Tick() implements Control {
        private static final byte[] HEADER_BYTES = HEADER.getBytes(UTF_8);
    }

    /// Every record with a time before `timeMs` is earlier in this lane.
    record Frontier(long timeMs) implements Control {
        private static final int KIND = 1;
    }

    /// The tenure of this generation ends, for these bins, at `timeMs` or, if that is [Tenure#AT_ONCE], at the
    /// frontier where the record lands. It has no effect without a valid assignment in the ledger.
    record Handoff(BinSet bins, int generation, long timeMs) implements Control {
        private static final int KIND = 2;
    }

    /// Announces a version of the job. The first such record for a version counts, and the version begins
    /// [JobVersion#notBefore] the lane's first untouched time there. So every replay of the lane switches alike.
    record Upgrade(JobVersion version) implements Control {
        private static final int KIND = 3;
        private static final int KIND_WITH_RULES = 4;
        private static final int KIND_WITH_ERASURE = 40;
    }

    /// Another of the source's lanes waits, so this one waits for frontier records too. From the fifth rules on, it is
    /// a tick.
    record Await() implements Control {
        private static final int KIND = 5;
    }

    /// Ends a lane's trial under the fourth rules. Only 0.4.0 appended it.
    record Proceed() implements Control {
        private static final int KIND = 6;
    }

    /// An exchange's [Frontier], from the leader of a term. See [ExchangeTime].
    record TermFrontier(long timeMs, long term) implements Control {
        private static final int KIND = 7;
    }

    /// A [TermFrontier] that makes the timers of `timeMs` due too. They come before the records of that time, which
    /// may take long to arrive when the senders' own windows close.
    record TimersDue(long timeMs, long term) implements Control {
        private static final int KIND = 20;
    }

    /// A bridge's [Frontier], after which the lane passes over what ferries write before the fifth format.
    record FencingFrontier(long timeMs) implements Control {
        private static final int KIND = 12;
    }

    /// A bridge's [Frontier] that counts whatever its stamp is, since a broker's clock has been outvoted as slow. It
    /// needs format 7.
    record VouchedFrontier(long timeMs) implements Control {
        private static final int KIND = 31;
    }

    /// A writer says that `timeMs` has come, which bears out the earlier records' stamps up to that time. It can
    /// contradict none.
    record Confirmation(long timeMs) implements Control {
        private static final int KIND = 10;
    }

    /// The leader says that all records before an offset were in the lane by `timeMs`, whatever their stamps.
    record Ruling(long timeMs, long beforeOffset) implements Control {
        private static final int KIND = 11;
    }

    /// A writer says that the broker's stamps from one offset up to another are `aheadMs` ahead, and that those records
    /// were in the lane by `timeMs`. It needs format 6.
    record Correction(long timeMs, long fromOffset, long beforeOffset, long aheadMs) implements Control {
        private static final int KIND = 21;

        /// The same for a lane that adds so much to its offsets.
        public Correction shifted(long by) {
            return new Correction(timeMs, fromOffset + by, beforeOffset + by, aheadMs);
        }
    }

    /// Whether a lane's record is one of these, and not input.
    static boolean isIn(LogRecord record) {
        return record.key().isNull() && record.header(Tick.HEADER_BYTES) != null;
    }

    /// Whether it says that some records have all come. One that only names a term does not.
    default boolean isFrontier() {
        return this instanceof Frontier
                || this instanceof FencingFrontier
                || this instanceof VouchedFrontier
                || this instanceof TimersDue
                || (this instanceof TermFrontier(long timeMs, long _) && timeMs > 0);
    }

    default void appendTo(Appender appender, Signer signer, LaneId lane) {
        appendTo(appender, signer, lane, 0);
    }

    /// Appends it with a [RollbackHeader].
    default void appendTo(Appender appender, Signer signer, LaneId lane, int rollback, Header... others) {
        Header[] headers = Arrays.copyOf(others, others.length + 1);
        headers[others.length] = new Header(HEADER, Slice.of(new byte[0]));
        appender.append(new Slice(), signedFor(signer, lane), RollbackHeader.with(rollback, headers));
    }

    /// Its record's value.
    default Slice signedFor(Signer signer, LaneId lane) {
        ByteWriter out = new ByteWriter();
        switch (this) {
            case Tick _ -> {}
            case Await _, Proceed _ -> {
                out.putByte(this instanceof Await ? Await.KIND : Proceed.KIND);
                out.putVarint(0);
            }
            case TermFrontier(long timeMs, long term) -> {
                out.putByte(TermFrontier.KIND);
                out.putVarint(timeMs);
                out.putVarint(term);
            }
            case TimersDue(long timeMs, long term) -> {
                out.putByte(TimersDue.KIND);
                out.putVarint(timeMs);
                out.putVarint(term);
            }
            case FencingFrontier(long timeMs) -> {
                out.putByte(FencingFrontier.KIND);
                out.putVarint(timeMs);
            }
            case VouchedFrontier(long timeMs) -> {
                out.putByte(VouchedFrontier.KIND);
                out.putVarint(timeMs);
            }
            case Confirmation(long timeMs) -> {
                out.putByte(Confirmation.KIND);
                out.putVarint(timeMs);
            }
            case Ruling(long timeMs, long beforeOffset) -> {
                out.putByte(Ruling.KIND);
                out.putVarint(timeMs);
                out.putVarint(beforeOffset);
            }
            case Correction(long timeMs, long fromOffset, long beforeOffset, long aheadMs) -> {
                out.putByte(Correction.KIND);
                out.putVarint(timeMs);
                out.putVarint(fromOffset);
                out.putVarint(beforeOffset);
                out.putVarint(timeMs + aheadMs);
            }
            case Frontier(long timeMs) -> {
                out.putByte(Frontier.KIND);
                out.putVarint(timeMs);
            }
            case Handoff(BinSet bins, int generation, long timeMs) -> {
                out.putByte(Handoff.KIND);
                out.putVarint(timeMs);
                out.putVarint(generation);
                ByteReader.putSized(out, Slice.of(bins.toString().getBytes(UTF_8)));
            }
            case Upgrade(JobVersion version) -> {
                Erasure.Ref erasure = version.erasure();
                int kind = version.rules() == 0 ? Upgrade.KIND : Upgrade.KIND_WITH_RULES;
                out.putByte(erasure == null ? kind : Upgrade.KIND_WITH_ERASURE);
                out.putVarint(version.fromMs());
                out.putVarint(version.number());
                ByteReader.putSized(out, Slice.of(version.id().getBytes(UTF_8)));
                if (version.rules() != 0 || erasure != null) {
                    out.putVarint(version.rules());
                }
                if (erasure != null) {
                    out.putVarint(erasure.version());
                    ByteReader.putSized(out, Slice.of(erasure.id().getBytes(UTF_8)));
                }
            }
        }
        Slice none = new Slice();
        if (out.length() > 0) {
            signer.sign(out, lane, none, none);
        }
        return out.length() > 0 ? new Slice().set(out) : none;
    }

    /// Reads a control record's value. Whatever Tidewater did not sign for this lane is a tick.
    static Control read(Slice value, Signer signer, LaneId lane) {
        Slice none = new Slice();
        if (!signer.verify(value, lane, none, none)) {
            return new Tick();
        }
        ByteReader in = new ByteReader().reset(value);
        int kind = in.getByte();
        long timeMs = in.getVarint();
        return switch (kind) {
            case Frontier.KIND -> new Frontier(timeMs);
            case TermFrontier.KIND -> new TermFrontier(timeMs, in.getVarint());
            case TimersDue.KIND -> new TimersDue(timeMs, in.getVarint());
            case FencingFrontier.KIND -> new FencingFrontier(timeMs);
            case VouchedFrontier.KIND -> new VouchedFrontier(timeMs);
            case Await.KIND -> new Await();
            case Proceed.KIND -> new Proceed();
            case Confirmation.KIND -> new Confirmation(timeMs);
            case Ruling.KIND -> new Ruling(timeMs, in.getVarint());
            case Correction.KIND -> new Correction(timeMs, in.getVarint(), in.getVarint(), in.getVarint() - timeMs);
            case Handoff.KIND -> {
                int generation = (int) in.getVarint();
                yield new Handoff(BinSet.parse(new String(in.getSized(none).toArray(), UTF_8)), generation, timeMs);
            }
            case Upgrade.KIND, Upgrade.KIND_WITH_RULES, Upgrade.KIND_WITH_ERASURE -> {
                int number = (int) in.getVarint();
                String id = new String(in.getSized(none).toArray(), UTF_8);
                JobVersion version =
                        new JobVersion(number, id, timeMs, kind == Upgrade.KIND ? 0 : (int) in.getVarint());
                yield new Upgrade(
                        kind != Upgrade.KIND_WITH_ERASURE
                                ? version
                                : version.erasing(new Erasure.Ref(
                                        (int) in.getVarint(),
                                        new String(in.getSized(none).toArray(), UTF_8))));
            }
            default -> throw new IllegalStateException("a control record in lane " + lane + " needs a newer Tidewater");
        };
    }
}
