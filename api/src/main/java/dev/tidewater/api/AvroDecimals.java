package dev.tidewater.api;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.stream.Stream;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.specific.SpecificData;

/// By default Avro's compiler declares a decimal as its bytes, yet has the class's model convert it to a
/// `BigDecimal`, which the class then cannot take.
final class AvroDecimals {
    private AvroDecimals() {}

    /// A model that reads decimals as the generated classes declare them.
    static SpecificData asDeclared(SpecificData model, Schema schema) {
        boolean areBytes = AvroParts.of(schema)
                .filter(part -> part.getType() == Schema.Type.RECORD)
                .flatMap(record -> typesOfDecimalFields(model, record))
                .anyMatch(type -> !type.contains(BigDecimal.class.getName()) && !type.contains(Object.class.getName()));
        if (!areBytes) {
            return model;
        }
        SpecificData plain = new SpecificData(model.getClassLoader());
        model.getConversions().stream()
                .filter(conversion -> !conversion.getLogicalTypeName().equals("decimal"))
                .forEach(plain::addLogicalTypeConversion);
        return plain;
    }

    /// The compiler appends `$` to a name that Java reserves.
    private static Stream<String> typesOfDecimalFields(SpecificData model, Schema record) {
        return record.getFields().stream()
                .filter(field -> AvroParts.downToRecords(field.schema())
                        .anyMatch(part -> part.getLogicalType() instanceof LogicalTypes.Decimal))
                .flatMap(field -> Arrays.stream(model.getClass(record).getDeclaredFields())
                        .filter(declared -> declared.getName().replace("$", "").equals(field.name())))
                .map(declared -> declared.getGenericType().getTypeName());
    }
}
