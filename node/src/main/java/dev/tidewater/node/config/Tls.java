package dev.tidewater.node.config;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.security.cert.CertificateException;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;

/// TLS for the link and the API, from PEM files. Coordinators show a certificate; the other side shows the token.
public final class Tls {
    /// What to do when [#distrust] has found a reason.
    public static final String TRUST_ADVICE =
            "Set tls-ca to the PEM file of the authority that signed the coordinators' certificates, "
                    + "and reach each by a host name or address that its certificate lists.";

    private Tls() {}

    /// A coordinator's side, if TLS is on. Without it, [PlainTraffic] must allow its address.
    public static Optional<JdkSslContext> server(Config config) {
        if (!isOn(config)) {
            PlainTraffic.check(config, config.get(Setting.LISTEN), Setting.LISTEN);
            return Optional.empty();
        }
        File certificate = file(config, Setting.TLS_CERTIFICATE);
        File key = file(config, Setting.TLS_KEY);
        try {
            return Optional.of(build(SslContextBuilder.forServer(certificate, key)));
        } catch (SSLException | IllegalArgumentException e) {
            throw new UserError(
                    e.getMessage() + ". tls-certificate and tls-key must be PEM files, the key in PKCS #8.", e);
        }
    }

    /// A worker's or a command's side, if TLS is on. It checks the coordinator's host name.
    public static Optional<JdkSslContext> client(Config config) {
        if (!isOn(config)) {
            return Optional.empty();
        }
        try {
            return Optional.of(build(SslContextBuilder.forClient()
                    .trustManager(file(config, Setting.TLS_CA))
                    .endpointIdentificationAlgorithm("HTTPS")));
        } catch (SSLException | IllegalArgumentException e) {
            throw new UserError(e.getMessage() + ". tls-ca must be a PEM file of certificates.", e);
        }
    }

    /// Any one of the settings switches it on, so that a forgotten one is an error and not a plain connection.
    public static boolean isOn(Config config) {
        return !config.under("tls-").isEmpty();
    }

    /// Why this side rejected the other's certificate, if that is what a connection failed of.
    public static Optional<String> distrust(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .dropWhile(cause -> !(cause instanceof CertificateException))
                .reduce((_, deeper) -> deeper)
                .map(root -> "shows a certificate that is not trusted here (" + root.getMessage() + ")");
    }

    private static File file(Config config, Setting<String> setting) {
        return config.resolve(config.get(setting)).toFile();
    }

    private static JdkSslContext build(SslContextBuilder builder) throws SSLException {
        return (JdkSslContext) builder.sslProvider(SslProvider.JDK).build();
    }
}
