package dev.tidewater.examples.payments;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.api.Windows;
import java.time.Duration;

/// Adds up what each customer spends in each window.
public final class SpendingJob implements Job {
    public record Payment(String shop, long cents) {}

    public record Spent(long fromMs, long cents) {}

    @Override
    public String name() {
        return "spending";
    }

    @Override
    public void define(Flow flow, Params params) {
        Duration size = params.duration("window", Duration.ofSeconds(10));
        flow.source("payments", Codecs.strings(), Codecs.json(Payment.class))
                .window("totals", Windows.tumbling(size), Aggregate.sum(Payment::cents))
                .map(total -> new Spent(total.startMs(), total.value()))
                .sink("spent", Codecs.json(Spent.class));
    }
}
