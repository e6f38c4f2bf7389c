package dev.tidewater.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import org.junit.jupiter.api.Test;

class AvroDecimalsTest {
    @Test
    void aDecimalThatIsDeclaredAsBytesIsReadAsBytes() {
        Codec<Priced> codec = Codecs.avro(Priced.class);
        byte[] bytes = {2, 65, 2, 2, 7, 2, 2};

        Priced read = Codecs.decode(codec, bytes);

        assertThat(read.get("price")).isEqualTo(ByteBuffer.wrap(new byte[] {65}));
        assertThat(read.get("tip")).isEqualTo(ByteBuffer.wrap(new byte[] {7}));
        assertThat(read.get("day")).isEqualTo(LocalDate.of(1970, 1, 2));
        assertThat(Codecs.encode(codec, read)).isEqualTo(bytes);
    }

    @Test
    void oneThatIsDeclaredAsANumberIsReadAsANumber() {
        ExactlyPriced read = Codecs.decode(Codecs.avro(ExactlyPriced.class), new byte[] {2, 2, 65});

        assertThat(read.get("tip")).isEqualTo(new BigDecimal("0.65"));
    }
}
