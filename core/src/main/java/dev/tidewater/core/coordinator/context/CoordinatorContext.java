package dev.tidewater.core.coordinator.context;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.cluster.ClusterLedger;
import dev.tidewater.core.coordinator.frontier.ExchangeBoard;
import dev.tidewater.core.coordinator.lanes.FenceRepeater;
import dev.tidewater.core.coordinator.membership.Roster;
import dev.tidewater.core.coordinator.retention.LogbookCheckpoints;
import dev.tidewater.core.coordinator.retention.PointCatalog;
import dev.tidewater.core.coordinator.retention.StoreHealth;
import dev.tidewater.core.coordinator.runtime.Background;
import dev.tidewater.core.coordinator.runtime.CoordinatorSettings;
import dev.tidewater.core.coordinator.runtime.Outbox;
import dev.tidewater.core.coordinator.runtime.Timekeeper;
import dev.tidewater.core.ledger.LedgerReader;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.logbook.LogbookStore;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import java.util.SortedMap;

/// What a coordinator has whether or not it leads.
public record CoordinatorContext(
        Layout layout,
        CoordinatorSettings settings,
        Log log,
        Outbox outbox,
        ExchangeBoard board,
        Clock clock,
        Timekeeper timekeeper,
        Background background,
        ClusterLedger ledger,
        SortedMap<LaneId, LedgerReader> readers,
        Roster roster,
        FenceRepeater.Recent fences,
        StoreHealth store,
        LogbookStore logbook,
        LogbookCheckpoints logbookCheckpoints,
        PointCatalog points) {}
