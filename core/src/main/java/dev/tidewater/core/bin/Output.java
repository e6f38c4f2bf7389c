package dev.tidewater.core.bin;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.ByteReader;

/// A record that a bin has produced. It is reused, so a receiver copies what it keeps.
public final class Output {
    /// An index into the stage's channels.
    public int channel;
    /// Its [#series] if that is a strand's other than the first, and otherwise 0.
    public int strandSeries;
    /// How many records the bin had produced in its series before.
    public long ordinal;
    /// Sums up the series' records so far, this one included. Copies of a deterministic bin agree on it.
    public int digest;

    /// The digest without this one.
    public int digestBefore;

    public long timeMs;
    /// The offset of the lane's record that caused it, or that made its timer due.
    public long offset;

    public final Slice key = new Slice();
    public final Slice value = new Slice();
    /// The reason for a reject, the origin of a forward, or what [#hasHeaders].
    public final Slice note = new Slice();

    /// See [dev.tidewater.core.model.Series].
    public int series() {
        return strandSeries == 0 ? channel : strandSeries;
    }

    /// Whether its note is in the form of [dev.tidewater.api.Headers#CODEC], which unlike an origin begins with 0.
    public boolean hasHeaders() {
        return !note.isNull() && channel != Stage.REJECTS && (note.length() == 0 || note.array()[note.offset()] == 0);
    }

    /// Appends all but the numbering to `out`.
    void writeContent(ByteWriter out) {
        out.putVarint(channel);
        ByteReader.putSized(out, key);
        ByteReader.putSized(out, value);
        ByteReader.putSized(out, note);
    }

    void readContent(ByteReader in) {
        channel = (int) in.getVarint();
        in.getSized(key);
        in.getSized(value);
        in.getSized(note);
    }

    public void write(ByteWriter out) {
        out.putLong(ordinal);
        out.putInt(digest);
        out.putInt(digestBefore);
        out.putLong(timeMs);
        out.putLong(offset);
        out.putVarint(strandSeries);
        writeContent(out);
    }

    public void read(ByteReader in) {
        ordinal = in.getLong();
        digest = in.getInt();
        digestBefore = in.getInt();
        timeMs = in.getLong();
        offset = in.getLong();
        strandSeries = (int) in.getVarint();
        readContent(in);
    }
}
