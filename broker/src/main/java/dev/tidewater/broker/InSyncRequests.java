package dev.tidewater.broker;

import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_int;

import java.io.IOException;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import org.apache.kafka.server.ControllerInformation;
import org.apache.kafka.server.config.AbstractKafkaConfig;

/// Has a leader soon repeat its request to change an in-sync set, if the controller does not answer.
///
/// A leader has one such request in flight, and Kafka would wait 30 s for a controller that has long been replaced.
/// Its setting for that also covers users' requests, which are not safe to repeat. See `journal/slow-followers.md`.
public final class InSyncRequests {
    private static final String MANAGER = "NodeToControllerChannelManagerImpl";
    private static final String SETTING = "controllerSocketTimeoutMs";
    private static final String CHANNEL = "alter-partition";
    /// By then the other controllers have elected a new leader.
    private static final int TIMEOUT_MS = 2 * LocalBroker.QUORUM_TIMEOUT_MS;

    private InSyncRequests() {}

    static void install() throws IOException, IllegalAccessException {
        ClassDesc config = ClassDesc.of(AbstractKafkaConfig.class.getName());
        KafkaPatch.install(
                ControllerInformation.class,
                MANAGER,
                new KafkaPatch(
                        "",
                        KafkaPatch.calls(config, SETTING),
                        2,
                        code -> code.invokevirtual(config, SETTING, MethodTypeDesc.of(CD_int))
                                .aload(0)
                                .getfield(
                                        ClassDesc.of(ControllerInformation.class.getPackageName(), MANAGER),
                                        "channelName",
                                        CD_String)
                                .invokestatic(
                                        ClassDesc.of(InSyncRequests.class.getName()),
                                        "timeoutMs",
                                        MethodTypeDesc.of(CD_int, CD_int, CD_String))));
    }

    public static int timeoutMs(int configuredMs, String channel) {
        return channel.equals(CHANNEL) ? Math.min(configuredMs, TIMEOUT_MS) : configuredMs;
    }
}
