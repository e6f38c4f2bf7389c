package dev.tidewater.examples.payments;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.examples.payments.SpendingJob.Payment;
import dev.tidewater.examples.payments.SpendingJob.Spent;
import dev.tidewater.testkit.Emitted;
import dev.tidewater.testkit.JobTester;
import java.time.Duration;
import java.util.Map;
import java.util.ServiceLoader;
import org.junit.jupiter.api.Test;

class SpendingJobTest {
    @Test
    void theJarNamesItsJob() {
        assertThat(ServiceLoader.load(Job.class)).singleElement().isInstanceOf(SpendingJob.class);
    }

    @Test
    void spending() {
        JobTester tester = new JobTester(SpendingJob::new, Map.of("window", "1m"));
        tester.send("payments", "ana", new Payment("bakery", 450));
        tester.moveState();
        tester.send("payments", "ana", new Payment("kiosk", 120));
        tester.advance(Duration.ofMinutes(1));
        assertThat(tester.output("spent", Codecs.strings(), Codecs.json(Spent.class)))
                .containsExactly(new Emitted<>("ana", new Spent(0, 570), 60_000));
    }
}
