package dev.tidewater.broker;

/// A broker cannot know yet that it is safe to go on. The message tells an operator why.
final class NotYet extends Exception {
    private static final long serialVersionUID = 1;

    NotYet(String reason) {
        super(reason);
    }
}
