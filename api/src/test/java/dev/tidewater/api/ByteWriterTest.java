package dev.tidewater.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ByteWriterTest {
    @Test
    void varintsOfEveryLengthAreThoseOfProtobuf() throws IOException {
        for (int bits = 0; bits < Long.SIZE; bits++) {
            for (long value : new long[] {1L << bits, (1L << bits) - 1, 0xa5c3_96e1_7b2d_f048L >>> bits, -1}) {
                byte[] expected = new byte[CodedOutputStream.computeUInt64SizeNoTag(value)];
                CodedOutputStream.newInstance(expected).writeUInt64NoTag(value);
                ByteWriter out = new ByteWriter();

                out.putVarint(value);

                assertThat(out.toArray()).as("%x", value).isEqualTo(expected);
            }
        }
    }
}
