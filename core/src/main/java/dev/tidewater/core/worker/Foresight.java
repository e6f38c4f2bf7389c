package dev.tidewater.core.worker;

import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.bin.BinRunner;
import java.util.Map;
import java.util.TreeMap;

/// Uses a source cursor's spare time to get ready for a crowd of timers. None of this changes a result.
///
/// A few times a second it sorts the next second's timers in every bin, so that a key's can be found at once, and
/// counts them. Just before a crowded time it has them forecast, which leaves little to do when they fall due.
final class Foresight {
    private static final long HORIZON_MS = 1_000;
    private static final long SURVEY_INTERVAL_MS = 250;
    /// A cautious guess at their pace.
    private static final int FORECASTS_PER_MS = 200;

    private static final long LEAST_LEAD_MS = 20;
    /// Each event makes its key's forecast void, so they are renewed for the last part of the lead.
    private static final int RENEWAL_DIVISOR = 8;

    private static final int BYTES_PER_FORECAST = 200;
    private static final long NONE = -1;

    private final BinRunner runner;
    private final Timetable timetable;
    private final Allowance allowance;
    private final int leastCrowd;
    private final int mostForecasts;

    private final Map<Long, Integer> counts = new TreeMap<>();
    private long surveyedMs = Long.MIN_VALUE / 2;
    private boolean isSurveying;
    private int nextToSurvey;

    private long crowdMs = NONE;
    private long leadMs;
    private int nextToForecast;
    private boolean isRenewing;

    Foresight(BinRunner runner, Timetable timetable, Allowance allowance, WorkerSettings settings) {
        this.runner = runner;
        this.timetable = timetable;
        this.allowance = allowance;
        this.leastCrowd = settings.sliceItems();
        this.mostForecasts = settings.agendaBytes() / BYTES_PER_FORECAST;
    }

    /// Nothing may be due at `laneMs`, the cursor's time. `nowMs` is what the lane's next record is likely to bring.
    void prepare(long laneMs, long nowMs) {
        if (crowdMs > laneMs && nowMs >= crowdMs - leadMs) {
            forecast();
        } else if (isSurveying) {
            survey(laneMs);
        } else if (laneMs - surveyedMs >= SURVEY_INTERVAL_MS) {
            surveyedMs = laneMs;
            isSurveying = true;
            nextToSurvey = 0;
            counts.clear();
        }
    }

    private void survey(long laneMs) {
        long throughMs = surveyedMs + HORIZON_MS;
        for (Holding holding;
                laneMs < throughMs && (holding = timetable.firstDueBy(throughMs, nextToSurvey)) != null; ) {
            if (!allowance.remains()) {
                return;
            }
            Bin bin = Members.binOf(holding);
            int handled = bin.prepareThrough(throughMs);
            allowance.spendOnGlance();
            allowance.spend(holding, handled / 4);
            if (handled == 0) {
                bin.countCrowd(laneMs + 1, throughMs, counts);
                nextToSurvey = holding.number + 1;
            }
        }
        isSurveying = false;
        counts.entrySet().stream()
                .filter(count -> count.getKey() > laneMs && isWorthForecasting(count.getValue()))
                .findFirst()
                .filter(crowd -> crowd.getKey() != crowdMs || !isRenewing)
                .ifPresent(crowd -> {
                    crowdMs = crowd.getKey();
                    leadMs = LEAST_LEAD_MS + Math.min(crowd.getValue(), mostForecasts) / FORECASTS_PER_MS;
                    nextToForecast = 0;
                    isRenewing = false;
                });
    }

    /// Forecasting a small part of a crowd would hardly shorten its closing, and costs most when time is shortest.
    private boolean isWorthForecasting(int timers) {
        return timers >= leastCrowd && timers / 2 <= mostForecasts;
    }

    private void forecast() {
        for (Holding holding; (holding = timetable.firstDueBy(crowdMs, nextToForecast)) != null; ) {
            if (!allowance.remains()) {
                return;
            }
            int done = runner.forecast(Members.binOf(holding), crowdMs, allowance.items());
            allowance.spendOnGlance();
            allowance.spend(holding, done);
            if (done == 0) {
                Members.binOf(holding).renewForecasts();
                nextToForecast = holding.number + 1;
            }
        }
        nextToForecast = 0;
        leadMs /= RENEWAL_DIVISOR;
        crowdMs = isRenewing ? NONE : crowdMs;
        isRenewing = true;
    }
}
