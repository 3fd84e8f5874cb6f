import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import meridian.client.OperatorRequests;
import meridian.client.Response;
import meridian.harness.traffic.Opening;
import meridian.harness.traffic.Passwords;
import meridian.harness.workload.WorkloadFile;
import meridian.protocol.Credential;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.OpenSessionDecoder;
import org.agrona.concurrent.UnsafeBuffer;

/** Opens the benchmark's market on a stand-in for the network, and says what the wrong credentials are credentials of. */
public final class Credentials extends OperatorRequests {
    private final Map<Integer, byte[]> sent = new TreeMap<>();

    /** run.sh keeps it out of the compiler, so that the check cannot suffer the same fault. */
    public static void main(String[] arguments) throws Exception {
        Passwords passwords = Passwords.random();
        Credentials venue = new Credentials();
        new Opening(WorkloadFile.parse(Files.readString(Path.of(arguments[0]))), passwords, venue).open();
        int wrong = 0;
        int ofZeroedPassword = 0;
        for (var session : venue.sent.entrySet()) {
            UUID digest = UUID.nameUUIDFromBytes((passwords.secret() + session.getKey()).getBytes(StandardCharsets.US_ASCII));
            byte[] bits = ByteBuffer.allocate(8).putLong(digest.getLeastSignificantBits()).array();
            String password = Base64.getUrlEncoder().encodeToString(bits).substring(0, 10);
            if (!Credential.matches(session.getValue(), password)) {
                wrong++;
                ofZeroedPassword += Credential.matches(session.getValue(), "\0\0\0\0" + password.substring(4)) ? 1 : 0;
            }
        }
        System.out.printf("sessions=%d wrong=%d of_zeroed_password=%d%n", venue.sent.size(), wrong, ofZeroedPassword);
    }

    @Override
    protected CompletableFuture<Response.Done> call(Consumer<UnsafeBuffer> encode) {
        UnsafeBuffer request = new UnsafeBuffer(new byte[1024]);
        encode.accept(request);
        MessageHeaderDecoder header = new MessageHeaderDecoder().wrap(request, 0);
        if (header.templateId() == OpenSessionDecoder.TEMPLATE_ID) {
            OpenSessionDecoder opened = new OpenSessionDecoder().wrapAndApplyHeader(request, 0, header);
            byte[] credential = new byte[Credential.LENGTH];
            opened.getCredential(credential, 0, credential.length);
            sent.put(opened.sessionId(), credential);
        }
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void awaitOutcomes(Duration patience) {}
}
