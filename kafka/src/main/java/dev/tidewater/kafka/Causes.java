package dev.tidewater.kafka;

import java.util.Objects;
import java.util.stream.Stream;
import javax.security.auth.login.LoginException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.BootstrapResolutionException;
import org.apache.kafka.common.errors.InconsistentClusterIdException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.SaslAuthenticationException;

/// Looks through a failure of Kafka's clients, which wrap what went wrong in what they were doing.
public final class Causes {
    private Causes() {}

    /// The messages of a failure and of its causes on one line, without repeats.
    public static String of(Throwable failure) {
        return chain(failure)
                .map(each -> (each instanceof SaslAuthenticationException ? "the login was refused: " : "")
                        + Objects.requireNonNullElseGet(each.getMessage(), each::toString))
                .reduce((outer, inner) -> outer.contains(inner) ? outer : outer + ": " + inner)
                .orElseThrow();
    }

    /// Whether the same attempt may succeed later. Services refuse right logins too while they are busy, and a name
    /// may be unknown or lead elsewhere while brokers move.
    public static boolean mayPass(KafkaException failure) {
        return failure instanceof RetriableException
                || chain(failure)
                        .anyMatch(each -> each instanceof AuthenticationException
                                || each instanceof LoginException
                                || each instanceof BootstrapResolutionException
                                || each instanceof InconsistentClusterIdException);
    }

    private static Stream<Throwable> chain(Throwable failure) {
        return Stream.concat(
                Stream.of(failure), Stream.ofNullable(failure.getCause()).flatMap(Causes::chain));
    }
}
