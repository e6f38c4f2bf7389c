package dev.tidewater.sim.world;

/// A broken promise. It is an error, so that no handler for a job's exceptions can swallow it.
public final class Violation extends AssertionError {
    private final String rule;

    public Violation(Class<?> rule, String detail) {
        super(rule.getSimpleName() + ": " + detail);
        this.rule = rule.getSimpleName();
    }

    public String rule() {
        return rule;
    }
}
