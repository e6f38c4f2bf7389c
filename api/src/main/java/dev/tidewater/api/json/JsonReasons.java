package dev.tidewater.api.json;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonMappingException;
import dev.tidewater.api.Nesting;
import java.io.IOException;
import java.util.regex.Pattern;

/// Rewords Jackson's complaints for someone who reads a reject: where in the value, and then what is wrong.
final class JsonReasons {
    /// Advice on Jackson's settings, which a job cannot change.
    private static final Pattern ADVICE = Pattern.compile(
            " \\([^()]*(Feature|CoercionConfig)[^()]*\\)|: (enable|disable) `?\\w*Feature\\..*|, from `Stream\\w+Constraints[^`]*`");

    private static final Pattern NO_PRIMITIVE =
            Pattern.compile("Cannot (map|coerce) `null` (in)?to (type )?(`\\w+`).*");

    private JsonReasons() {}

    static String of(IOException failure) {
        String message = String.valueOf(
                failure instanceof JsonProcessingException json ? json.getOriginalMessage() : failure.getMessage());
        if (message.startsWith("Document nesting depth") && message.contains("(" + Nesting.LIMIT + ",")) {
            return String.valueOf(Nesting.tooDeep(Nesting.LIMIT).getMessage());
        }
        message = NO_PRIMITIVE.matcher(message).replaceFirst("it is missing or null, which a $4 cannot be");
        StringBuilder path = new StringBuilder();
        if (failure instanceof JsonMappingException mapping) {
            for (JsonMappingException.Reference step : mapping.getPath()) {
                path.append(step.getFieldName() == null ? "[" + step.getIndex() + "]" : "." + step.getFieldName());
            }
        }
        return (path.isEmpty() ? "" : "at " + path + ", ")
                + ADVICE.matcher(message).replaceAll("");
    }
}
