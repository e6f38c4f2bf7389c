package dev.tidewater.kafka;

import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiMessage;

/// One request. Exactly one of its callbacks runs, on the log's thread.
///
/// @param bytes of records that it carries, or asks for
/// @param waitNs for how long the broker is asked to hold the request if it has nothing to say
/// @param onLost the outcome is unknown: the broker may have carried the request out, or may yet
record Call<R>(Api<R> api, ApiMessage request, int bytes, long waitNs, Consumer<R> onAnswer, Runnable onLost) {
    Call(Api<R> api, ApiMessage request, Consumer<R> onAnswer, Runnable onLost) {
        this(api, request, 0, 0, onAnswer, onLost);
    }

    void answer(ApiMessage response) {
        onAnswer.accept(api.answer().cast(response));
    }
}
