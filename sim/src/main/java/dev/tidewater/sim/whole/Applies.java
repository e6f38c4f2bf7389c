package dev.tidewater.sim.whole;

import static dev.tidewater.sim.world.Scheduler.MS;

import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.Release;
import dev.tidewater.sim.cluster.CoordinatorNode;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import dev.tidewater.sim.world.Violation;
import java.util.List;
import java.util.Map;

/// Two pipelines that give `apply` again and again throughout a [WholeRun], whatever the job is going through. Each
/// reads the versions, lets the production [Release] decide, and gives its command some time later. Every edition has
/// to become one version, and no more.
final class Applies {
    /// Long enough for another leader to announce the version.
    private static final long NOTICE_ACROSS_A_KILL_MS = 20_000;

    private final Deployment job;
    private final Scheduler scheduler;
    private final Dice dice;

    /// The editions that the job was created or restored with, and that the configuration names.
    private int first;

    private int configured;
    private boolean killsLeader;
    private long noticeMs;

    Applies(Deployment job, Dice dice) {
        this.job = job;
        this.scheduler = job.world().scheduler();
        this.dice = dice;
        scheduler.every(700 * MS, this::apply);
        scheduler.every(1_100 * MS, this::apply);
    }

    /// Has the configuration name another edition. The leader may die just after the first command for it.
    void configure(int edition) {
        killsLeader = dice.chance(0.4);
        noticeMs = killsLeader ? NOTICE_ACROSS_A_KILL_MS : 0;
        configured = edition;
    }

    void onRestore(int edition) {
        first = edition;
        configured = edition;
    }

    private void apply() {
        job.view(leader -> leader.status().upgrades().versions()).ifPresent(versions -> {
            demandNoRepeat(versions);
            JobVersion newest = JobVersion.newestOf(versions);
            if (releaseOf(configured).stepFor(releaseOf(first), releaseOf(editionOf(newest)), false)
                    == Release.Step.UPGRADE) {
                String id = WholeJob.idOf(configured);
                scheduler.after(dice.scale(10, 3_000) * MS, () -> upgrade(newest.number() + 1, id));
            }
        });
    }

    private void upgrade(int number, String id) {
        job.command("apply", leader -> leader.upgrade(number, id, noticeMs == 0 ? 0 : scheduler.wallMs() + noticeMs));
        if (killsLeader) {
            killsLeader = false;
            for (CoordinatorNode leader : job.cluster().leaders()) {
                scheduler.after(dice.scale(1, 50) * MS, () -> {
                    job.note(leader.machine() + " dies during an apply");
                    leader.kill();
                    leader.start();
                });
            }
        }
    }

    private void demandNoRepeat(List<JobVersion> versions) {
        int before = first;
        for (JobVersion version : versions) {
            if (version.ownErasure().isEmpty() && editionOf(version) <= before) {
                throw new Violation(Applies.class, "%s brings nothing new after edition %d".formatted(version, before));
            }
            before = editionOf(version);
        }
    }

    private int editionOf(JobVersion version) {
        return version.id().equals(JobVersion.FIRST_ID) ? first : WholeJob.editionIn(version.id());
    }

    private static Release releaseOf(int edition) {
        return new Release(WholeJob.idOf(edition), Map.of());
    }
}
