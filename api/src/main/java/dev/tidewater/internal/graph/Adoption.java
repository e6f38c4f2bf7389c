package dev.tidewater.internal.graph;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Headers;

/// The names and forms of an [adopted][dev.tidewater.api.Sink#adopt] sink. Lanes write an ordinary *staged* sink, from
/// which the records are copied.
public final class Adoption {
    /// Carries a timestamp that the job has given, as far as the staged sink.
    private static final String TIMESTAMP_HEADER = "tw.timestamp";

    private Adoption() {}

    public static String stagedTopic(String job, String adopted) {
        return job + ".staged." + adopted;
    }

    /// Says how far the staged sink has been copied.
    public static String copyLog(String job, String adopted) {
        return job + ".copied." + adopted;
    }

    public static Headers withTimestamp(Headers headers, long timestampMs) {
        return headers.with(TIMESTAMP_HEADER, Codecs.encode(Codecs.longs(), timestampMs));
    }

    /// That of a staged record's copy.
    public static long timestampIn(Headers staged, long logicalMs) {
        byte[] given = staged.bytes(TIMESTAMP_HEADER);
        return given == null ? Math.max(logicalMs, 0) : Codecs.decode(Codecs.longs(), given);
    }

    /// Whether a staged record's header is its copy's too.
    public static boolean isPassedOn(String header) {
        return Outgoing.isJobsOwn(header) && !header.equals(TIMESTAMP_HEADER);
    }
}
