package dev.tidewater.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/// Marks a test that asserts the right behaviour, and is expected to fail because of an open bug. It runs like any
/// other. The build fails if it passes, or if it fails for another reason.
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
    /// As in the manual's known issues.
    String id();

    /// A part of the failure's message that only this bug brings about.
    String failsWith();
}
