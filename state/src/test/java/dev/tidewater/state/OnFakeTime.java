package dev.tidewater.state;

import dev.tidewater.state.format.Sizes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;

/// Writers with disks and a store in memory.
public abstract class OnFakeTime {
    public static final int MIB = 1 << 20;

    public final FakeTime time = new FakeTime(1);
    public final FakeFiles disk = new FakeFiles();
    public final FakeFiles otherDisk = new FakeFiles();
    public final FakeFiles store = new FakeFiles();
    public final List<Driver> drivers = new ArrayList<>();

    @AfterEach
    void close() throws IOException {
        for (Driver driver : drivers) {
            driver.close();
        }
    }

    public Driver boot(FakeFiles local, long memoryBytes) throws IOException {
        return boot(local, memoryBytes, Driver.SMALL);
    }

    public Driver boot(FakeFiles local, long memoryBytes, Sizes sizes) throws IOException {
        Driver driver = new Driver(time, local, store, memoryBytes, sizes, time.nowNs() + drivers.size());
        drivers.add(driver);
        return driver;
    }
}
