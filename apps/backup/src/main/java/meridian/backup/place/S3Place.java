package meridian.backup.place;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import meridian.backup.BackupException;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.utils.Md5Utils;

/** A prefix in a bucket of an S3-compatible store. */
final class S3Place implements Place {
    static final String SCHEME = "s3://";

    /** One request can take 5 GB at most, and a snapshot may be larger. */
    private static final int UPLOAD_PART_BYTES = 32 << 20;

    private static final int SLOWEST_BYTES_PER_SECOND = 256 << 10;

    private final IntFunction<Duration> patience;
    private final String bucket;
    private final String prefix;
    private final S3Client client;

    S3Place(String name, Map<String, String> environment) {
        this(name, environment, bytes -> S3Clients.SILENCE.plusSeconds(bytes / SLOWEST_BYTES_PER_SECOND));
    }

    /** @param patience how long an upload of so many bytes may take. A socket's own limit is only on reading */
    S3Place(String name, Map<String, String> environment, IntFunction<Duration> patience) {
        this.patience = patience;
        String[] parts = name.substring(SCHEME.length()).split("/", 2);
        bucket = parts[0];
        prefix = parts.length == 1 ? "" : (parts[1] + "/").replaceAll("/+", "/").replaceFirst("^/", "");
        if (!bucket.matches("[\\w.-]+")) {
            throw new BackupException("'" + name + "' names no bucket; write s3://BUCKET/PREFIX");
        }
        client = S3Clients.of(environment);
    }

    @Override
    public List<String> list(String folder) throws IOException {
        String within = prefix + folder + "/";
        return call(() ->
                client.listObjectsV2Paginator(request -> request.bucket(bucket).prefix(within)).contents().stream()
                        .map(object -> object.key().substring(within.length()))
                        .sorted()
                        .toList());
    }

    @Override
    public boolean has(String name) throws IOException {
        try {
            call(() -> client.headObject(request -> request.bucket(bucket).key(prefix + name)));
            return true;
        } catch (NoSuchFileException missing) {
            return false;
        }
    }

    @Override
    public byte[] read(String name) throws IOException {
        return call(
                () -> client.getObjectAsBytes(request -> request.bucket(bucket).key(prefix + name))
                        .asByteArrayUnsafe());
    }

    @Override
    public void download(String name, Path file) throws IOException {
        Files.deleteIfExists(file);
        call(() -> client.getObject(request -> request.bucket(bucket).key(prefix + name), file));
    }

    @Override
    public void write(String name, byte[] bytes) throws IOException {
        call(() -> client.putObject(
                request -> request.bucket(bucket)
                        .key(prefix + name)
                        .contentMD5(Md5Utils.md5AsBase64(bytes))
                        .overrideConfiguration(deadlineFor(bytes)),
                RequestBody.fromBytes(bytes)));
    }

    @Override
    public void upload(String name, Path file) throws IOException {
        if (Files.size(file) <= UPLOAD_PART_BYTES) {
            write(name, Files.readAllBytes(file));
            return;
        }
        String key = prefix + name;
        String upload = call(() -> client.createMultipartUpload(
                        request -> request.bucket(bucket).key(key)))
                .uploadId();
        try {
            uploadInParts(key, upload, file);
        } catch (IOException failure) {
            abort(key, upload, failure);
            throw failure;
        }
    }

    /** The parts of an upload that is left open are billed, and no listing shows them. */
    private void abort(String key, String upload, IOException failure) {
        try {
            call(() -> client.abortMultipartUpload(
                    request -> request.bucket(bucket).key(key).uploadId(upload)));
        } catch (IOException alsoFailed) {
            failure.addSuppressed(alsoFailed);
        }
    }

    private void uploadInParts(String key, String upload, Path file) throws IOException {
        List<CompletedPart> parts = new ArrayList<>();
        try (InputStream in = Files.newInputStream(file)) {
            for (long left = Files.size(file); left > 0; left -= UPLOAD_PART_BYTES) {
                parts.add(uploadPart(key, upload, parts.size() + 1, in.readNBytes(UPLOAD_PART_BYTES)));
            }
        }
        call(() -> client.completeMultipartUpload(request ->
                request.bucket(bucket).key(key).uploadId(upload).multipartUpload(whole -> whole.parts(parts))));
    }

    private CompletedPart uploadPart(String key, String upload, int number, byte[] bytes) throws IOException {
        String tag = call(() -> client.uploadPart(
                        request -> request.bucket(bucket)
                                .key(key)
                                .uploadId(upload)
                                .partNumber(number)
                                .contentMD5(Md5Utils.md5AsBase64(bytes))
                                .overrideConfiguration(deadlineFor(bytes)),
                        RequestBody.fromBytes(bytes)))
                .eTag();
        return CompletedPart.builder().partNumber(number).eTag(tag).build();
    }

    private AwsRequestOverrideConfiguration deadlineFor(byte[] upload) {
        return AwsRequestOverrideConfiguration.builder()
                .apiCallTimeout(patience.apply(upload.length))
                .build();
    }

    private <T> T call(Supplier<T> request) throws IOException {
        try {
            return request.get();
        } catch (NoSuchKeyException missing) {
            throw new NoSuchFileException(toString());
        } catch (SdkException e) {
            throw new IOException(this + ": " + e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        client.close();
    }

    @Override
    public String toString() {
        return SCHEME + bucket + "/" + prefix;
    }
}
