package dev.tidewater.kafka;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.ExtendWith;

/// Gives each test a fresh [Rig] on the shared cluster.
@ExtendWith(SharedBrokers.class)
abstract class OnSharedBrokers {
    Brokers brokers;
    Rig rig;

    @BeforeEach
    void openRig(Brokers shared) {
        brokers = shared;
        rig = new Rig(shared);
    }

    @AfterEach
    void closeRig() {
        rig.close();
    }
}
