package dev.tidewater.state.store;

import static java.net.HttpURLConnection.HTTP_PARTIAL;

import java.io.IOException;
import java.net.URI;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.regions.Region;

/// Reads parts of objects with only the SDK's signer and HTTP client. Its whole pipeline costs three times as much,
/// and a takeover makes thousands of such reads while output waits.
final class S3Ranges {
    private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
    private final S3Http http;
    private final AwsCredentialsProvider credentials;
    private final Region region;

    S3Ranges(S3Http http, AwsCredentialsProvider credentials, Region region) {
        this.http = http;
        this.credentials = credentials;
        this.region = region;
    }

    /// The value of a `Range` header.
    static String range(long offset, int length) {
        return "bytes=" + offset + "-" + (offset + length - 1);
    }

    /// Returns whether the answer was exactly those bytes. It does not tell what any other answer means.
    boolean read(URI object, long offset, byte[] into, int length) throws IOException {
        SdkHttpRequest unsigned = SdkHttpRequest.builder()
                .method(SdkHttpMethod.GET)
                .uri(object)
                .putHeader("Range", range(offset, length))
                .build();
        SdkHttpRequest request = signer.sign(signing -> signing.request(unsigned)
                        .identity(credentials.resolveCredentials())
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, region.id())
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false))
                .request();
        return http.readSoon(client -> {
            HttpExecuteResponse response = client.prepareRequest(
                            HttpExecuteRequest.builder().request(request).build())
                    .call();
            try (var in = response.responseBody().orElse(null)) {
                return in != null
                        && response.httpResponse().statusCode() == HTTP_PARTIAL
                        && in.readNBytes(into, 0, length) == length;
            }
        });
    }
}
