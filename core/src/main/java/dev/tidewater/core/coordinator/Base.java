package dev.tidewater.core.coordinator;

import dev.tidewater.core.ledger.LedgerReader;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.logbook.LogbookStore;
import dev.tidewater.core.model.Clock;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import java.util.SortedMap;

/// What a coordinator has whether or not it leads.
record Base(
        Layout layout,
        CoordinatorSettings settings,
        Log log,
        Outbox outbox,
        ExchangeBoard board,
        Clock clock,
        Background background,
        ClusterLedger ledger,
        SortedMap<LaneId, LedgerReader> readers,
        Roster roster,
        FenceRepeater.Recent fences,
        StoreHealth store,
        LogbookStore logbook,
        Footings footings) {}
