package dev.tidewater.state.store;

import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_PARTIAL;

import dev.tidewater.state.io.SystemClock;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.profiles.ProfileFileSupplier;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.retries.StandardRetryStrategy;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;

/// A store under a prefix of an S3 bucket. Credentials come from the SDK's usual chain, which renews those that expire.
final class S3Store implements CheckpointStore {
    private static final int RANGE_NOT_SATISFIABLE = 416;
    /// The most that S3 takes in one request.
    private static final int MAX_DELETIONS = 1000;

    private static final Set<Integer> BUSY = Set.of(429, 500, 503);
    /// They take about as long as a silent server is waited for, so a node starts through a short spell of refusals.
    private static final int BUSY_ATTEMPTS = 20;

    private static final BackoffStrategy BUSY_WAITS =
            BackoffStrategy.exponentialDelay(Duration.ofMillis(100), Duration.ofSeconds(2));
    /// They can come with a status of 400, or for one key within a status of 200.
    private static final Set<String> PASSING_CODES =
            Set.of("RequestTimeout", "SlowDown", "InternalError", "ServiceUnavailable");

    interface Call<T> {
        T run() throws IOException;
    }

    /// For how long the server may leave a request unanswered, at first.
    static final Duration SILENCE = Duration.ofSeconds(15);

    private final DefaultCredentialsProvider credentials;
    private final S3Http http;
    private final S3Client client;
    private final S3Ranges ranges;
    /// What every object's address starts with. The SDK takes long to work one out.
    private final String rootUrl;

    private final String bucket;
    private final String prefix;

    private S3Store(String bucket, String prefix, Region region, @Nullable URI endpoint) {
        this.bucket = bucket;
        this.prefix = prefix;
        credentials = DefaultCredentialsProvider.builder()
                .profileFile(ProfileFileSupplier.defaultSupplier())
                .build();
        http = new S3Http(SILENCE, new SystemClock());
        client = S3Client.builder()
                .region(region)
                .endpointOverride(endpoint)
                .defaultsMode(DefaultsMode.STANDARD)
                .credentialsProvider(credentials)
                .httpClient(http)
                // A body goes in one piece, with its checksum in a header.
                .serviceConfiguration(
                        settings -> settings.chunkedEncodingEnabled(false).pathStyleAccessEnabled(endpoint != null))
                // Many servers demand this header of DeleteObjects, and the SDK no longer sends it unasked.
                .addPlugin(LegacyMd5Plugin.create())
                .overrideConfiguration(settings -> settings.retryStrategy(whileBusy()))
                .build();
        ranges = new S3Ranges(http, credentials, region);
        String anyUrl = client.utilities()
                .getUrl(request -> request.bucket(bucket).key(prefix + "any"))
                .toString();
        rootUrl = anyUrl.substring(0, anyUrl.lastIndexOf('/') + 1);
    }

    /// A server that says it is busy is asked again after random, growing waits, which hold the request's place in
    /// the queue and so lower the load.
    /// After those, and for any other failure, callers retry for ever and report the trouble.
    private static RetryStrategy whileBusy() {
        return StandardRetryStrategy.builder()
                .useClientDefaults(false)
                .circuitBreakerEnabled(false)
                .maxAttempts(BUSY_ATTEMPTS)
                .backoffStrategy(BUSY_WAITS)
                .throttlingBackoffStrategy(BUSY_WAITS)
                .retryOnException(
                        failure -> failure instanceof S3Exception answer && BUSY.contains(answer.statusCode()))
                .build();
    }

    static CheckpointStore open(String url) {
        URI uri = URI.create(url);
        String bucket = uri.getAuthority();
        if (bucket == null || bucket.contains("@") || bucket.contains(":")) {
            throw new IllegalArgumentException(
                    "an S3 store is written s3://bucket/prefix, with no credentials or port");
        }
        String region = null;
        URI endpoint = null;
        for (String parameter :
                uri.getQuery() == null ? new String[0] : uri.getQuery().split("&", -1)) {
            String[] pair = parameter.split("=", 2);
            switch (pair.length == 2 ? pair[0] : "") {
                case "endpoint" -> endpoint = endpointOf(pair[1]);
                case "region" -> region = pair[1];
                default ->
                    throw new IllegalArgumentException(
                            "an S3 store takes endpoint=URL and region=NAME, not '" + pair[0] + "'");
            }
        }
        String path = uri.getPath().replaceAll("^/+|/+$", "");
        return new S3Store(
                bucket,
                path.isEmpty() ? "" : path + "/",
                region == null ? usualRegion(endpoint == null) : Region.of(region),
                endpoint);
    }

    /// Where the machine runs says nothing about a server that is not Amazon's.
    private static Region usualRegion(boolean isAmazon) {
        AwsRegionProvider configured = isAmazon
                ? new DefaultAwsRegionProviderChain()
                : new AwsRegionProviderChain(new SystemSettingsRegionProvider(), new AwsProfileRegionProvider());
        return new AwsRegionProviderChain(configured, () -> Region.US_EAST_1).getRegion();
    }

    private static URI endpointOf(String url) {
        if (!url.matches("(?i)https?://.+")) {
            throw new IllegalArgumentException("an S3 store's endpoint starts with http:// or https://");
        }
        return URI.create(url);
    }

    @Override
    public void put(String folder, String name, Content content) throws IOException {
        S3Body body = new S3Body(content);
        try (body) {
            call(() -> client.putObject(
                    request -> request.bucket(bucket).key(key(folder, name)).checksumCRC32C(body.checksum()),
                    body.toRequestBody()));
        } catch (RuntimeException e) {
            body.failIfChanged(e);
            throw e;
        }
    }

    @Override
    public byte[] get(String folder, String name) throws IOException {
        return call(() -> client.getObjectAsBytes(
                        request -> request.bucket(bucket).key(key(folder, name)))
                .asByteArrayUnsafe());
    }

    @Override
    public void read(String folder, String name, long offset, byte[] into, int length) throws IOException {
        if (readCheaply(folder, name, offset, into, length)) {
            return;
        }
        // Asked again, the SDK tells a file that is gone or short from a store that is away.
        String range = S3Ranges.range(offset, length);
        try (var in = call(() -> client.getObject(
                request -> request.bucket(bucket).key(key(folder, name)).range(range)))) {
            if (offset > 0 && in.response().sdkHttpResponse().statusCode() != HTTP_PARTIAL) {
                throw new IOException("the server, or a proxy before it, ignores the Range header");
            }
            Long offered = in.response().contentLength();
            if (offered != null && offered < length) {
                throw new EOFException(name + " ends before byte " + (offset + length));
            }
            // A connection that breaks says nothing about the file, so it must not look like a short one.
            try {
                if (in.readNBytes(into, 0, length) < length) {
                    throw new IOException("the connection closed early");
                }
            } catch (IOException e) {
                throw unanswered(e);
            }
        } catch (SdkException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    boolean readCheaply(String folder, String name, long offset, byte[] into, int length) throws IOException {
        try {
            return ranges.read(URI.create(rootUrl + folder + "/" + name), offset, into, length);
        } catch (IOException e) {
            throw unanswered(e);
        } catch (SdkException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /// A connection's failure as the SDK reports those, so that it [#mayPass], and never looks like the end of a file.
    private static IOException unanswered(IOException failure) {
        return new IOException(failure.getMessage(), SdkClientException.create(failure.getMessage(), failure));
    }

    @Override
    public List<String> list(String folder) throws IOException {
        String start = key(folder, "");
        return call(() ->
                client.listObjectsV2Paginator(request -> request.bucket(bucket).prefix(start)).contents().stream()
                        .map(object -> object.key().substring(start.length()))
                        .filter(name -> !name.contains("/"))
                        .toList());
    }

    @Override
    public List<String> folders() throws IOException {
        return call(() -> client
                .listObjectsV2Paginator(
                        request -> request.bucket(bucket).prefix(prefix).delimiter("/"))
                .commonPrefixes()
                .stream()
                .map(each ->
                        each.prefix().substring(prefix.length(), each.prefix().length() - 1))
                .toList());
    }

    @Override
    public void delete(String folder, String name) throws IOException {
        call(() -> client.deleteObject(request -> request.bucket(bucket).key(key(folder, name))));
    }

    @Override
    public void deleteAll(String folder, List<String> names) throws IOException {
        for (int from = 0; from < names.size(); from += MAX_DELETIONS) {
            deleteKeys(names.stream()
                    .skip(from)
                    .limit(MAX_DELETIONS)
                    .map(name -> key(folder, name))
                    .toList());
        }
    }

    /// Each key counts towards the server's limit on requests, and can be refused by itself.
    private void deleteKeys(List<String> keys) throws IOException {
        List<S3Error> errors = tryToDelete(keys);
        for (int attempt = 2; !errors.isEmpty(); attempt++) {
            for (S3Error error : errors) {
                if (attempt > BUSY_ATTEMPTS || !PASSING_CODES.contains(String.valueOf(error.code()))) {
                    throw new IOException("cannot delete " + error.key() + ": " + error.message());
                }
            }
            pause(BUSY_WAITS.computeDelay(attempt));
            errors = tryToDelete(errors.stream().map(S3Error::key).toList());
        }
    }

    private List<S3Error> tryToDelete(List<String> keys) throws IOException {
        List<ObjectIdentifier> objects = keys.stream()
                .map(key -> ObjectIdentifier.builder().key(key).build())
                .toList();
        return call(() -> client.deleteObjects(request -> request.bucket(bucket)
                        .delete(delete -> delete.objects(objects).quiet(true))))
                .errors();
    }

    static void pause(Duration time) throws InterruptedIOException {
        try {
            Thread.sleep(time);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    /// Some servers read a whole block of this size for any part of it.
    @Override
    public int requestBytes() {
        return 1 << 20;
    }

    @Override
    public void close() {
        client.close();
        http.close();
        credentials.close();
    }

    @Override
    public String toString() {
        return "s3://" + bucket + "/" + prefix;
    }

    private String key(String folder, String name) {
        return prefix + folder + "/" + name;
    }

    /// Whether a call has failed for a connection or for the server's own trouble, and was not refused.
    static boolean mayPass(IOException failure) {
        return switch (failure.getCause()) {
            case S3Exception answer ->
                answer.statusCode() >= HTTP_INTERNAL_ERROR
                        || BUSY.contains(answer.statusCode())
                        || (answer.awsErrorDetails() != null
                                && PASSING_CODES.contains(
                                        String.valueOf(answer.awsErrorDetails().errorCode())));
            case SdkException unanswered ->
                Stream.iterate((Throwable) unanswered, Objects::nonNull, Throwable::getCause)
                        .anyMatch(IOException.class::isInstance);
            case null, default -> false;
        };
    }

    private static <T> T call(Call<T> call) throws IOException {
        try {
            return call.run();
        } catch (NoSuchKeyException e) {
            throw new NoSuchFileException(e.getMessage());
        } catch (S3Exception e) {
            throw e.statusCode() == RANGE_NOT_SATISFIABLE
                    ? new EOFException(e.getMessage())
                    : new IOException(e.getMessage(), e);
        } catch (SdkException | UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        }
    }
}
