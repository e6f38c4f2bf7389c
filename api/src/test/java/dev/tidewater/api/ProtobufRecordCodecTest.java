package dev.tidewater.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto.Label;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProtobufRecordCodecTest {
    @SuppressWarnings("ArrayRecordComponent")
    record Numbers(boolean flag, int a, int b, int c, long d, long e, long someF, int[] list, int[] sizes) {}

    record Far(long far, int a) {}

    record Misnamed(int z) {}

    record Mistyped(long a) {}

    private static final Descriptor TYPE = descriptor();
    private static final Message PROTOTYPE = DynamicMessage.getDefaultInstance(TYPE);
    private static final Codec<Message> STANDARD = Codecs.protobuf(PROTOTYPE);
    private static final Codec<Numbers> CODEC = Codecs.protobuf(PROTOTYPE, Numbers.class);

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void itWritesTheMessagesBytesAndHasItsType() {
        assertThat(CODEC.type()).isEqualTo(STANDARD.type());
        for (int i = 0; i < 5_000; i++) {
            Numbers numbers = numbers();
            assertThat(Codecs.encode(CODEC, numbers))
                    .isEqualTo(messageOf(numbers).toByteArray());
        }
    }

    /// The input lies among other bytes, as it does in a fetch.
    @Test
    void itAcceptsExactlyWhatTheMessagesParserDoesAndReadsTheSame() {
        int refused = 0;
        for (int i = 0; i < 100_000; i++) {
            byte[] input = damaged(Codecs.encode(CODEC, numbers()));
            byte[] around = new byte[3 + input.length + random.nextInt(12)];
            random.nextBytes(around);
            System.arraycopy(input, 0, around, 3, input.length);
            String expected = outcome(() -> Codecs.decode(STANDARD, input));
            assertThat(outcome(() -> messageOf(CODEC.decode(around, 3, input.length))))
                    .as(Arrays.toString(input))
                    .isEqualTo(expected);
            refused += expected.startsWith("not a") ? 1 : 0;
        }
        assertThat(refused).isBetween(10_000, 90_000);
    }

    @Test
    void aRecordMayHaveSomeFieldsOnlyWithAnyNumbers() {
        Codec<Far> codec = Codecs.protobuf(PROTOTYPE, Far.class);
        byte[] bytes = Codecs.encode(codec, new Far(5, -1));
        assertThat(Codecs.decode(STANDARD, bytes).getField(TYPE.findFieldByName("far")))
                .isEqualTo(5L);
        assertThat(Codecs.decode(codec, bytes)).isEqualTo(new Far(5, -1));
    }

    @Test
    void itWritesAMessageThatATestSendsInPlaceOfTheRecord() {
        Message message = messageOf(numbers());
        assertThat(Codecs.encode(Erasure.<Codec<Message>>erase(CODEC), message)).isEqualTo(message.toByteArray());
    }

    @Test
    void aComponentWithoutAFittingFieldIsRefused() {
        assertThatThrownBy(() -> Codecs.protobuf(PROTOTYPE, Misnamed.class)).hasMessageContaining("'int z'");
        assertThatThrownBy(() -> Codecs.protobuf(PROTOTYPE, Mistyped.class)).hasMessageContaining("'long a'");
    }

    private static String outcome(Supplier<Message> read) {
        try {
            Message message = read.get();
            return TYPE.getFields().stream()
                    .limit(9)
                    .map(message::getField)
                    .toList()
                    .toString();
        } catch (IllegalArgumentException e) {
            return e.getMessage();
        }
    }

    private byte[] damaged(byte[] whole) {
        ByteWriter out = new ByteWriter();
        out.putBytes(whole);
        for (int left = random.nextInt(3); left > 0 && out.length() > 0; left--) {
            int at = random.nextInt(out.length());
            switch (random.nextInt(5)) {
                case 0 -> out.truncate(at);
                case 1 -> out.array()[at] = (byte) random.nextInt();
                case 2 -> out.array()[at] ^= Byte.MIN_VALUE;
                case 3 -> CODEC.encode(numbers(), out);
                default -> {
                    out.putVarint(random.nextInt(random.nextBoolean() ? 100 : 5_000));
                    out.putVarint(random.nextBoolean() ? number() : random.nextInt(8));
                    out.putBytes(new byte[random.nextInt(2) * random.nextInt(8)]);
                }
            }
        }
        return out.toArray();
    }

    private Numbers numbers() {
        return new Numbers(
                random.nextBoolean(),
                (int) number(),
                (int) number(),
                (int) number(),
                number(),
                number(),
                number(),
                list(),
                list());
    }

    private int[] list() {
        return IntStream.range(0, random.nextInt(6)).map(_ -> (int) number()).toArray();
    }

    private long number() {
        return random.nextInt(5) == 0 ? 0 : random.nextLong() >> random.nextInt(Long.SIZE);
    }

    private static Message messageOf(Numbers n) {
        List<Object> values = List.of(n.a, n.b, n.c, n.d, n.e, n.someF, n.flag, boxed(n.list), boxed(n.sizes));
        Message.Builder message = PROTOTYPE.newBuilderForType();
        for (int i = 0; i < values.size(); i++) {
            message.setField(TYPE.getFields().get(i), values.get(i));
        }
        return message.build();
    }

    private static List<Integer> boxed(int[] numbers) {
        return Arrays.stream(numbers).boxed().toList();
    }

    private static Descriptor descriptor() {
        DescriptorProto.Builder message = DescriptorProto.newBuilder().setName("Numbers");
        for (String field : List.of(
                "INT32 a 1",
                "UINT32 b 2",
                "SINT32 c 3",
                "INT64 d 4",
                "UINT64 e 5",
                "SINT64 some_f 6",
                "BOOL flag 7",
                "SINT32 list 8 repeated",
                "UINT32 sizes 9 repeated",
                "STRING text 10",
                "INT64 far 300")) {
            String[] words = field.split(" ", -1);
            message.addFieldBuilder()
                    .setType(FieldDescriptorProto.Type.valueOf("TYPE_" + words[0]))
                    .setName(words[1])
                    .setNumber(Integer.parseInt(words[2]))
                    .setLabel(words.length > 3 ? Label.LABEL_REPEATED : Label.LABEL_OPTIONAL);
        }
        FileDescriptorProto file = FileDescriptorProto.newBuilder()
                .setSyntax("proto3")
                .addMessageType(message)
                .build();
        try {
            return FileDescriptor.buildFrom(file, new FileDescriptor[0]).findMessageTypeByName("Numbers");
        } catch (DescriptorValidationException e) {
            throw new AssertionError(e);
        }
    }
}
