package meridian.backup.place;

import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import meridian.backup.BackupException;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/**
 * Makes a client that is told everything. Left to itself the SDK would search profiles and the machine's metadata service for keys, a
 * region and defaults, and might send the venue's history wherever those say.
 */
final class S3Clients {
    private static final Set<String> LOOPBACK = Set.of("127.0.0.1", "localhost", "[::1]");
    static final Duration SILENCE = Duration.ofSeconds(30);

    private S3Clients() {}

    static S3Client of(Map<String, String> environment) {
        S3ClientBuilder builder = S3Client.builder()
                .credentialsProvider(StaticCredentialsProvider.create(credentials(environment)))
                .region(Region.of(required(environment, "AWS_REGION")))
                .defaultsMode(DefaultsMode.STANDARD)
                .overrideConfiguration(settings ->
                        settings.defaultProfileFile(ProfileFile.aggregator().build()))
                .httpClientBuilder(Apache5HttpClient.builder().socketTimeout(SILENCE))
                // Many stores lack the SDK's trailing checksums, and every object has its own. A bucket with Object
                // Lock demands one, so uploads carry an MD5.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
        value(environment, "AWS_ENDPOINT_URL")
                .ifPresent(url -> builder.endpointOverride(endpoint(url)).forcePathStyle(true));
        return builder.build();
    }

    private static AwsCredentials credentials(Map<String, String> environment) {
        String key = required(environment, "AWS_ACCESS_KEY_ID");
        String secret = required(environment, "AWS_SECRET_ACCESS_KEY");
        return value(environment, "AWS_SESSION_TOKEN")
                .<AwsCredentials>map(token -> AwsSessionCredentials.create(key, secret, token))
                .orElseGet(() -> AwsBasicCredentials.create(key, secret));
    }

    private static URI endpoint(String url) {
        if (!url.matches("https?://([A-Za-z0-9.-]+|\\[[\\p{XDigit}:]+])(:\\d{1,5})?/?")
                || URI.create(url).getHost() == null) {
            throw new BackupException("AWS_ENDPOINT_URL must look like https://HOST or https://HOST:PORT");
        }
        URI endpoint = URI.create(url);
        if (endpoint.getScheme().equals("http") && !LOOPBACK.contains(endpoint.getHost())) {
            throw new BackupException(
                    "AWS_ENDPOINT_URL must use https for another machine, since a backup holds every account's orders");
        }
        return endpoint;
    }

    private static String required(Map<String, String> environment, String name) {
        return value(environment, name)
                .orElseThrow(() -> new BackupException("an object store needs " + name + " in the environment"));
    }

    private static Optional<String> value(Map<String, String> environment, String name) {
        return Optional.ofNullable(environment.get(name)).map(String::strip).filter(value -> !value.isEmpty());
    }
}
