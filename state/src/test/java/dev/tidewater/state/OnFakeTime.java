package dev.tidewater.state;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;

/// Writers with disks and a store in memory.
abstract class OnFakeTime {
    static final int MIB = 1 << 20;

    final FakeTime time = new FakeTime(1);
    final FakeFiles disk = new FakeFiles();
    final FakeFiles otherDisk = new FakeFiles();
    final FakeFiles store = new FakeFiles();
    final List<Driver> drivers = new ArrayList<>();

    @AfterEach
    void close() throws IOException {
        for (Driver driver : drivers) {
            driver.close();
        }
    }

    Driver boot(FakeFiles local, long memoryBytes) throws IOException {
        Driver driver = new Driver(time, local, store, memoryBytes, time.nowNs() + drivers.size());
        drivers.add(driver);
        return driver;
    }
}
