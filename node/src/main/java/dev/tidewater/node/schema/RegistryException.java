package dev.tidewater.node.schema;

import dev.tidewater.core.model.UsersText;

/// The registry gave no answer, or refused. Its message is a phrase for an operator, and holds no secret.
final class RegistryException extends Exception {
    /// Whether the registry answered this very request, so that others may fare better.
    final boolean isAboutRequest;

    RegistryException(String phrase, boolean isAboutRequest) {
        super(UsersText.line(phrase));
        this.isAboutRequest = isAboutRequest;
    }

    String phrase() {
        return String.valueOf(getMessage());
    }
}
