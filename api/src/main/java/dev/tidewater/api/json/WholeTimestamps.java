package dev.tidewater.api.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.Module;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.DateSerializer;
import java.io.IOException;
import java.sql.Timestamp;
import java.text.DateFormat;
import java.text.SimpleDateFormat;
import java.util.Date;
import org.jspecify.annotations.Nullable;

/// Refuses a `Timestamp` that is finer than the milliseconds which Jackson writes, unless a pattern says what to keep.
final class WholeTimestamps extends DateSerializer {
    static Module module() {
        return new SimpleModule("whole timestamps").addSerializer(Timestamp.class, new WholeTimestamps(null, null));
    }

    private WholeTimestamps(@Nullable Boolean asNumber, @Nullable DateFormat format) {
        super(asNumber, format);
    }

    @Override
    public DateSerializer withFormat(Boolean asNumber, DateFormat format) {
        return new WholeTimestamps(asNumber, format);
    }

    @Override
    public void serialize(Date time, JsonGenerator json, SerializerProvider provider) throws IOException {
        if (((Timestamp) time).getNanos() % 1_000_000 != 0 && !(_customFormat instanceof SimpleDateFormat)) {
            provider.reportMappingProblem("a Timestamp is written in whole milliseconds: declare an Instant");
        }
        super.serialize(time, json, provider);
    }
}
