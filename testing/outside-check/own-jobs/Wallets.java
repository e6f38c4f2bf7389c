import dev.tidewater.api.*;
import java.math.BigDecimal;
import java.time.*;
import java.util.*;

/// Keeps an object that is easy to store wrongly, a value that expires, and a window in each of two stages.
public final class Wallets implements Job {
    static final Codec<String> TEXT = Codecs.strings();

    public record Payment(BigDecimal amount, Instant at, Optional<String> shop) {}

    public sealed interface Tier {
        record Plain(long balance) implements Tier {}
    }

    public static final class Wallet {
        private BigDecimal total = BigDecimal.ZERO;
        private final LinkedHashMap<String, Object> shops = new LinkedHashMap<>();
        private Tier tier = new Tier.Plain(9007199254740993L);
        private Instant last;
        // A new field goes here.
    }

    static final class Pay implements KeyedFunction<String, Payment, String> {
        static final ValueState<Wallet> WALLET = new ValueState<>("wallet", Codecs.json(Wallet.class));
        static final ValueState<Instant> RECENT = new ValueState<>("recent", Codecs.json(Instant.class));

        public List<State> states() {
            return List.of(WALLET, RECENT);
        }

        public void onEvent(Payment payment, Context<String, String> context) {
            var wallet = Objects.requireNonNullElseGet(context.get(WALLET), Wallet::new);
            context.emit("%s %s %s %s %s".formatted(wallet.total, wallet.shops, wallet.tier, wallet.last, context.get(RECENT) != null));
            wallet.total = wallet.total.add(payment.amount());
            wallet.shops.merge(payment.shop().orElse("none"), 1L, (a, b) -> (Long) a + (Long) b);
            wallet.last = payment.at();
            context.put(WALLET, wallet);
            context.put(RECENT, payment.at());
        }
    }

    public String name() {
        return "wallets";
    }

    public void define(Flow flow, Params params) {
        var payments = flow.source("payments", TEXT, Codecs.json(Payment.class));
        payments.process("pay", new Pay(), Pay.RECENT.expiresAfter(params.duration("life", Duration.ofDays(1)))).sink("wallets", TEXT);
        long weight = params.integer("weight", 1);
        var minutes = Windows.<Long>tumbling(Duration.ofMinutes(1));
        var ones = payments.map(_ -> 1L);
        ones.window("own", minutes, Aggregate.sum(one -> one * weight)).map(sum -> "" + sum.value()).sink("own", TEXT);
        ones.keyBy("all", _ -> "all", TEXT, Codecs.longs())
                .window("together", minutes, Aggregate.sum(one -> one * weight))
                .map(sum -> "" + sum.value())
                .sink("together", TEXT);
    }
}
