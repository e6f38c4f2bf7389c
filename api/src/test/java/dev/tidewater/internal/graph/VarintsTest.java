package dev.tidewater.internal.graph;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VarintsTest {
    @Test
    void readsWhatProtobufWritesWhateverFollows() throws IOException {
        for (int bits = 0; bits < Long.SIZE; bits++) {
            for (long value : new long[] {1L << bits, (1L << bits) - 1, 0xd5a3_96c1_7e4b_28f9L >>> bits}) {
                for (int spare = 0; spare <= Long.BYTES; spare++) {
                    int length = CodedOutputStream.computeUInt64SizeNoTag(value);
                    byte[] in = new byte[1 + length + spare];
                    Arrays.fill(in, (byte) (spare % 2 == 0 ? 0xff : 0x7f));
                    CodedOutputStream.newInstance(in, 1, length).writeUInt64NoTag(value);

                    assertThat(Varints.length(in, 1, in.length)).isEqualTo(length);
                    assertThat(Varints.length(in, 1, length)).as("cut short").isZero();
                    assertThat(Varints.fits(in, 1, length)).isTrue();
                    assertThat(Varints.get(in, 1, length)).isEqualTo(value);
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"80, false", "8000, true", "ffffffffffffffffff02, false", "8080808080808080808000, false"})
    void onlyAWholeNumberOf64BitsFits(String hex, boolean fits) {
        byte[] in = HexFormat.of().parseHex(hex);
        assertThat(Varints.fits(in, 0, Varints.length(in, 0, in.length))).isEqualTo(fits);
    }
}
