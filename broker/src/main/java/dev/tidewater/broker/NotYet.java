package dev.tidewater.broker;

/// A broker cannot know yet that it is safe to go on. The message tells an operator why.
final class NotYet extends Exception {
    private static final long serialVersionUID = 1;

    NotYet(String reason) {
        super(reason);
    }

    /// @param doubt why the brokers that do answer are not enough
    static NotYet without(Object brokers, String doubt) {
        return new NotYet(("Brokers %s do not answer, and may hold acknowledged records that nobody else has: %s."
                        + " Start them. One that runs release 0.1.0 cannot answer, so kill it and start it with this one."
                        + " If one's disk is lost for good, start it with an empty one.")
                .formatted(brokers, doubt));
    }
}
