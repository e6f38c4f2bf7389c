package cutover;

import dev.tidewater.api.BridgeTime;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Params;
import dev.tidewater.api.Received;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import java.util.List;
import java.util.Objects;

/// The job that takes Flink's place, on the same two topics.
public final class Balances implements Job {
    public record Account(long payments, long cents) {}

    static final ValueState<Account> ACCOUNT = new ValueState<>("account", Codecs.json(Account.class));

    @Override
    public String name() {
        return "bank";
    }

    @Override
    public void define(Flow flow, Params params) {
        var text = Codecs.strings();
        flow.bridge("payments", text, text, BridgeTime.arrival())
                .records()
                .process("accounts", new Booking())
                .sink("balances", Received::value, text)
                .timestamp(Received::timestampMs)
                .adopt();
        flow.startAtGroup("payments", "balances-on-flink");
    }

    private record Booking() implements KeyedFunction<String, Received<String>, Received<String>> {
        @Override
        public List<State> states() {
            return List.of(ACCOUNT);
        }

        @Override
        public void onEvent(Received<String> payment, Context<String, Received<String>> context) {
            Account before = Objects.requireNonNullElse(context.get(ACCOUNT), new Account(0, 0));
            Account after = new Account(before.payments() + 1, before.cents() + Long.parseLong(payment.value()));
            context.put(ACCOUNT, after);
            context.emit(payment.with(after.payments() + " " + after.cents()));
        }
    }
}
