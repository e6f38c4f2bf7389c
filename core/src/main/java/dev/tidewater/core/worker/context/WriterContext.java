package dev.tidewater.core.worker.context;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.bin.AgendaBudget;
import dev.tidewater.core.input.EventBlock;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.VersionLoader;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.state.StateBackend;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.core.worker.output.HeldOutput;
import dev.tidewater.core.worker.output.OutputBudget;
import dev.tidewater.core.worker.schedule.Scheduler;
import dev.tidewater.core.worker.schedule.TimeAccount;

/// What all of a writer's lanes share.
public record WriterContext(
        Writer writer,
        Layout layout,
        VersionLoader versions,
        WorkerSettings settings,
        Log log,
        StateBackend state,
        Clock clock,
        Signer signer,
        HeldOutput.Budget held,
        Scheduler scheduler,
        TimeAccount account,
        AgendaBudget agendas,
        OutputBudget unacknowledged,
        WriterTime time,
        EventBlock block) {
    /// With the budgets that the settings give.
    public WriterContext(
            Writer writer,
            Layout layout,
            VersionLoader versions,
            WorkerSettings settings,
            Log log,
            StateBackend state,
            Clock clock,
            Signer signer,
            HeldOutput.Budget held,
            TimeAccount account) {
        this(
                writer,
                layout,
                versions,
                settings,
                log,
                state,
                clock,
                signer,
                held,
                new Scheduler(clock, log::stalledMs, settings.sliceItems(), settings.backlogItems()),
                account,
                new AgendaBudget(settings.agendaBytes()),
                new OutputBudget(settings.backlogBytes()),
                new WriterTime(writer, clock, log),
                new EventBlock());
    }

    /// Leaves it an even part of each budget, since every layout has a writer in the same heap.
    public void shareBudgets(int layouts) {
        held.setLimit(settings.heldBytes() / layouts);
        agendas.setLimit(settings.agendaBytes() / layouts);
        unacknowledged.setLimit(settings.backlogBytes() / layouts);
    }

    /// The present by the [dev.tidewater.core.log.AgreedClock]: a lane's time can be compared with it even if this
    /// machine's clock or a broker's is wrong.
    public long presentMs() {
        return time.presentMs();
    }
}
