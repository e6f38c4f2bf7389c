package dev.tidewater.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.sun.management.ThreadMXBean;
import dev.tidewater.api.fields.Fields;
import dev.tidewater.internal.graph.Rules;
import java.lang.invoke.MethodType;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/// Arrays of primitives keep the bytes that stored state has, which are those of their wrappers.
class StoredArraysTest {
    static Stream<Arguments> arrays() {
        return Stream.<Object>of(
                        new float[] {0, -0f, 1.5f, Float.intBitsToFloat(0x7fc0_0001), Float.NEGATIVE_INFINITY},
                        new double[] {0, -0d, 1.5, Double.longBitsToDouble(-1), Double.MIN_VALUE},
                        new long[] {0, -1, 64, 1L << 40, Long.MIN_VALUE, Long.MAX_VALUE},
                        new int[] {0, -1, 64, Integer.MIN_VALUE, Integer.MAX_VALUE},
                        new short[] {0, -1, Short.MIN_VALUE, Short.MAX_VALUE},
                        new char[] {0, 'a', 0xd800, Character.MAX_VALUE},
                        new boolean[] {true, false},
                        new float[0])
                .map(array -> Arguments.of(array));
    }

    @ParameterizedTest
    @MethodSource("arrays")
    void anArrayHasTheBytesOfItsWrappersAndComesBack(Object array) {
        byte[] stored = store(array);

        assertThat(stored).isEqualTo(store(boxed(array)));
        assertThat(boxed(load(array.getClass(), stored))).isEqualTo(boxed(array));
    }

    @ParameterizedTest
    @MethodSource("arrays")
    void anArrayThatIsCutShortIsRefused(Object array) {
        byte[] stored = store(array);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> load(array.getClass(), Arrays.copyOf(stored, stored.length - 1)))
                .withMessageContaining("cut short");
    }

    @Test
    void theStoredFormIsACountAndThenEachElementAfterAOne() {
        assertThat(HexFormat.of().formatHex(store(new float[] {1, -2})))
                .isEqualTo("0102" + "013f800000" + "01c0000000");
        assertThat(HexFormat.of().formatHex(store(new int[] {-1, 64}))).isEqualTo("0102" + "0101" + "018001");
    }

    @Test
    void aNullIsNotReadAsAPrimitive() {
        byte[] stored = store(new Float[] {1f, null});

        assertThatIllegalArgumentException().isThrownBy(() -> load(float[].class, stored));
    }

    @Test
    void readingAnArrayAllocatesLittleBesidesIt() {
        float[] model = new float[100_000];
        byte[] stored = store(model);
        Fields fields = new Fields(float[].class, Rules.SIXTH);
        fields.read(stored, 0, stored.length);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        long before = threads.getCurrentThreadAllocatedBytes();
        fields.read(stored, 0, stored.length);

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(2L * model.length * Float.BYTES);
    }

    private static byte[] store(Object array) {
        ByteWriter out = new ByteWriter();
        new Fields(array.getClass(), Rules.SIXTH).write(array, out);
        return out.toArray();
    }

    private static Object load(Class<?> type, byte[] stored) {
        return new Fields(type, Rules.SIXTH).read(stored, 0, stored.length);
    }

    private static Object[] boxed(Object array) {
        Class<?> wrapper = MethodType.methodType(array.getClass().getComponentType())
                .wrap()
                .returnType();
        Object[] boxed = (Object[]) Array.newInstance(wrapper, Array.getLength(array));
        Arrays.setAll(boxed, i -> Array.get(array, i));
        return boxed;
    }
}
