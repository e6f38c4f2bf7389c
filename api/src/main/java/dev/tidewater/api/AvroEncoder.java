package dev.tidewater.api;

import org.apache.avro.io.BinaryEncoder;

/// Has Avro write straight into a [ByteWriter]. Its own encoders need a stream, and a buffer or a call for each byte.
final class AvroEncoder extends BinaryEncoder {
    private final ByteWriter out;

    AvroEncoder(ByteWriter out) {
        this.out = out;
    }

    @Override
    public void writeBoolean(boolean flag) {
        out.putByte(flag ? 1 : 0);
    }

    @Override
    public void writeInt(int number) {
        writeLong(number);
    }

    @Override
    public void writeLong(long number) {
        out.putVarint((number << 1) ^ (number >> 63));
    }

    @Override
    public void writeFloat(float real) {
        out.putInt(Integer.reverseBytes(Float.floatToRawIntBits(real)));
    }

    @Override
    public void writeDouble(double real) {
        out.putLong(Long.reverseBytes(Double.doubleToRawLongBits(real)));
    }

    @Override
    public void writeFixed(byte[] bytes, int start, int length) {
        out.putBytes(bytes, start, length);
    }

    @Override
    protected void writeZero() {
        out.putByte(0);
    }

    @Override
    public int bytesBuffered() {
        return 0;
    }

    @Override
    public void flush() {}
}
