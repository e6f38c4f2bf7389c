package dev.tidewater.tools;

import dev.tidewater.node.config.Values;
import dev.tidewater.tools.load.Shape;
import java.time.Duration;
import java.util.function.Function;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/// Reads the tools' options as the other commands read theirs.
public final class Converters {
    private Converters() {}

    abstract static class Parsing<T> implements ITypeConverter<T> {
        private final Function<String, T> parser;

        Parsing(Function<String, T> parser) {
            this.parser = parser;
        }

        @Override
        public T convert(String text) {
            try {
                return parser.apply(text);
            } catch (IllegalArgumentException e) {
                throw new TypeConversionException(e.getMessage());
            }
        }
    }

    /// Such as `30s`.
    public static final class ToDuration extends Parsing<Duration> {
        public ToDuration() {
            super(Values::duration);
        }
    }

    /// Such as `4g`.
    public static final class ToSize extends Parsing<Long> {
        public ToSize() {
            super(Values::size);
        }
    }

    /// A whole number from 1.
    public static final class ToCount extends Parsing<Integer> {
        public ToCount() {
            super(Values.between(1, 999_999_999));
        }
    }

    /// Such as `0/4`.
    public static final class ToShard extends Parsing<Shard> {
        public ToShard() {
            super(Shard::parse);
        }
    }

    /// Such as `hot-key`.
    public static final class ToShape extends Parsing<Shape> {
        public ToShape() {
            super(Values.oneOf(Shape.class));
        }
    }
}
