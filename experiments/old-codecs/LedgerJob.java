import dev.tidewater.api.*;
import java.time.Duration;
import java.util.*;

/** Has state that the first codecs change, and input that they reject or bend, so that any other rule shows. */
public final class LedgerJob implements Job {
    public enum Tier { BASIC, GOLD }

    public record Deposit(long cents, Tier tier, Set<String> tags) {}

    public static final class Account {
        public long balance;
        public Tier tier;
        private long deposits;
        //FIELD
    }

    /** Made when the first record comes, long after the job's definition. */
    static final class Late {
        static final Codec<Deposit> DEPOSIT = Codecs.json(Deposit.class);
    }

    static final ValueState<Account> ACCOUNT = new ValueState<>("account", Codecs.json(Account.class));

    static final class Add implements KeyedFunction<String, Deposit, String> {
        public List<State> states() { return List.of(ACCOUNT); }

        public void onEvent(Deposit deposit, Context<String, String> context) {
            Account account = Objects.requireNonNullElseGet(context.get(ACCOUNT), Account::new);
            account.balance += deposit.cents();
            account.tier = deposit.tier();
            account.deposits++;
            context.put(ACCOUNT, account);
            context.emit(account.balance + " in " + account.deposits + " " + deposit.tags());
        }
    }

    public String name() { return "ledger"; }

    public void define(Flow flow, Params params) {
        var deposits = flow.source("deposits", Codecs.strings(), Codecs.bytes()).map(bytes -> Codecs.decode(Late.DEPOSIT, bytes));
        deposits.process("add", new Add(), ACCOUNT.expiresAfter(params.duration("life", Duration.ofHours(1)))).sink("totals", Codecs.strings());
        deposits.keyBy("by-tier", deposit -> "" + deposit.tier(), Codecs.strings(), Codecs.json(Deposit.class))
                .sessions("visits", params.duration("gap", Duration.ofSeconds(45)), Aggregate.sum(Deposit::cents))
                .map(session -> "" + session.value())
                .sink("visits", Codecs.strings());
    }
}
