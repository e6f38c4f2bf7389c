package dev.tidewater.node.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.model.Erasure;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.internal.graph.Graph;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class BackgroundVersionsTest {
    private static final class Echo implements Job {
        @Override
        public String name() {
            return "echo";
        }

        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings()).sink("out", Codecs.strings());
        }
    }

    private final AtomicLong nowNs = new AtomicLong();
    private final Graph first = Flow.graphOf(new Echo(), Map.of());
    private final BackgroundVersions versions = new BackgroundVersions(
            _ -> Flow.graphOf(new Echo(), Map.of()),
            _ -> {
                throw new AssertionError();
            },
            nowNs::get);

    @Test
    void onlyAnOldVersionThatNoLaneHasIsFreedAndItComesBack() {
        var unused = new WeakReference<>(await(2));
        Graph used = await(3);
        var latest = new WeakReference<>(await(4));

        nowNs.addAndGet(60_000_000_000L);
        var _ = versions.latestOr(first);
        System.gc();

        assertThat(unused.get()).isNull();
        assertThat(await(3)).isSameAs(used);
        assertThat(versions.latestOr(first)).isSameAs(latest.get());
        assertThat(await(2)).isNotSameAs(used).isNotSameAs(latest.get());
    }

    @Test
    void anErasureRunsTheCodeThatHasBeenCompiled() {
        JobVersion upgrade = new JobVersion(2, "id", 0);

        assertThat(await(upgrade.as(3, 1).erasing(new Erasure.Ref(3, "keys")))).isSameAs(await(upgrade));
    }

    private Graph await(int number) {
        return await(new JobVersion(number, "id" + number, 0));
    }

    private Graph await(JobVersion version) {
        while (true) {
            Graph graph = versions.find(version);
            if (graph != null) {
                return graph;
            }
            Thread.onSpinWait();
        }
    }
}
