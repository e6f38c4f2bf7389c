package dev.tidewater.api;

/// A total that stays after it has been sent, for late values to add to.
///
/// @param closingMs when it is or was due to be sent
record KeptTotal<A>(long closingMs, boolean isSent, A total) {
    static <A> Codec<KeptTotal<A>> codec(Codec<A> total) {
        return Codecs.mapped(
                Stamped.codec(Stamped.codec(total)),
                stored -> new KeptTotal<>(
                        stored.stamp(),
                        stored.value().stamp() != 0,
                        stored.value().value()),
                kept -> new Stamped<>(kept.closingMs, new Stamped<>(kept.isSent ? 1 : 0, kept.total)));
    }
}
