package dev.tidewater.tools.chaos;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.coordinator.view.PlanView;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.node.Operator;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.UserError;
import dev.tidewater.tools.Tasks;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/// A restless operator, who keeps bins moving in every way that the API has.
final class Mover implements AutoCloseable {
    private final Operator operator;
    private final Layout layout;
    private final List<String> workers;
    private final Random random;
    private final Tasks<Boolean> thread = new Tasks<>("mover", 1);
    private volatile boolean stopped;

    Mover(Operator operator, Layout layout, List<String> workers, long seed) {
        this.operator = operator;
        this.layout = layout;
        this.workers = workers;
        random = new Random(seed);
        thread.start(this::run);
    }

    private boolean run() {
        while (!stopped) {
            try {
                command();
                tidy();
            } catch (UserError refused) {
                // Faults may refuse a move. Whatever was left paused or drained is tidied after the next command.
            }
            linger(400);
        }
        return true;
    }

    private void command() {
        String worker = workers.get(random.nextInt(workers.size()));
        switch (random.nextInt(15)) {
            case 0 -> {
                operator.drain(worker);
                linger(3_000);
            }
            case 1, 2, 3, 4 -> operator.rebalance(Start.NOW);
            case 5 -> operator.autopilot(random.nextInt(3) == 0);
            case 6 -> {
                operator.pause(move(worker, 0).id());
                linger(1_000);
            }
            case 7 -> {
                long plan = move(worker, System.currentTimeMillis() + random.nextInt(1_500))
                        .id();
                linger(600);
                operator.cancel(plan);
            }
            case 8 -> move(worker, System.currentTimeMillis() + random.nextInt(200, 2_000));
            case 9 -> {
                long plan = operator.rebalance(Start.SAVE).id();
                linger(600);
                if (plan != 0) {
                    operator.apply(plan, soonMs());
                }
            }
            case 10 -> operator.rebalance(Start.at(soonMs()));
            case 11 -> operator.unpin(0, BinSet.EMPTY);
            default -> move(worker, 0);
        }
    }

    private long soonMs() {
        return System.currentTimeMillis() + random.nextInt(2_000);
    }

    private PlanView move(String worker, long plannedMs) {
        Stage stage = layout.stage(
                random.nextBoolean() ? 0 : random.nextInt(layout.stages().size()));
        int bins = stage.lanes() * stage.binsPerLane();
        BinSet some = BinSet.of(random.ints(1 + random.nextInt(Math.ceilDiv(bins, 4)), 0, bins));
        return operator.move(stage.index(), some, worker, plannedMs, Start.NOW);
    }

    private void tidy() {
        operator.status().workers().stream()
                .filter(worker -> worker.draining())
                .forEach(worker -> operator.undrain(worker.name()));
        operator.plans().stream()
                .filter(plan -> plan.state() == Plan.State.PAUSED && plan.stepsPending() > 0)
                .forEach(plan -> operator.resume(plan.id()));
    }

    private void linger(int mostMs) {
        Waits.sleep(Duration.ofMillis(random.nextInt(mostMs)));
    }

    /// Asks for no more moves, and leaves none paused.
    void finish() throws InterruptedException {
        stopped = true;
        thread.join();
        operator.autopilot(false);
        tidy();
    }

    @Override
    public void close() {
        stopped = true;
        thread.close();
    }
}
