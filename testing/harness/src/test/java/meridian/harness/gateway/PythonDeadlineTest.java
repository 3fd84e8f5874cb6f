package meridian.harness.gateway;

import static java.util.concurrent.TimeUnit.DAYS;
import static meridian.harness.gateway.PythonScoutTest.address;
import static meridian.harness.gateway.PythonScoutTest.listen;
import static meridian.harness.gateway.PythonScoutTest.send;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import meridian.client.SessionConfig;
import meridian.platform.Daemons;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.LoggedInEncoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.OrderAcceptedEncoder;
import meridian.protocol.soup.LoginAccepted;
import meridian.protocol.soup.Notice;
import meridian.protocol.soup.OrderEntry;
import meridian.protocol.soup.Soup;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The test plays a front end whose venue time stands still, as in an outage that it does not measure. */
@Tag("slow")
class PythonDeadlineTest {
    private static final long VENUE_NANOS = DAYS.toNanos(20_000);

    private final CompletableFuture<Long> secondDeadline = new CompletableFuture<>();

    @Test
    void timeThatTheVenueHasLeftOutIsNotAddedToLaterOrdersLives() throws Exception {
        try (ServerSocket port = listen()) {
            new Daemons("front-end").newThread(() -> serve(port)).start();
            try (var client = new ClientUnderTest.Python(new SessionConfig(List.of(address(port)), 7, "password"))) {
                Thread.sleep(500);
                long beforeFirstNanos = System.nanoTime();
                client.buy(1, 100, 1);
                client.buy(1, 100, 1);

                long lifeNanos = secondDeadline.get() - VENUE_NANOS;
                long elapsedNanos = System.nanoTime() - beforeFirstNanos;
                assertThat(lifeNanos - OrderEntry.ORDER_LIFETIME_NANOS).isBetween(0L, elapsedNanos);
            }
        }
    }

    private void serve(ServerSocket port) {
        while (!port.isClosed()) {
            try (Socket client = port.accept()) {
                logIn(client);
                DataInputStream in = new DataInputStream(client.getInputStream());
                while (true) {
                    UnsafeBuffer packet = new UnsafeBuffer(in.readNBytes(in.readUnsignedShort()));
                    if (packet.getByte(0) == Soup.UNSEQUENCED_DATA && Envelope.requestId(packet, 1) == 1) {
                        acceptFirst(client);
                    } else if (packet.getByte(0) == Soup.UNSEQUENCED_DATA) {
                        secondDeadline.complete(new NewOrderDecoder()
                                .wrapAndApplyHeader(packet, 1, new MessageHeaderDecoder())
                                .deadline());
                    }
                }
            } catch (IOException clientHasLeft) {
                continue;
            }
        }
    }

    private static void logIn(Socket client) throws IOException {
        UnsafeBuffer loggedIn = response(LoggedInEncoder.BLOCK_LENGTH);
        new LoggedInEncoder()
                .wrapAndApplyHeader(loggedIn, 1, new MessageHeaderEncoder())
                .time(VENUE_NANOS)
                .epoch(1)
                .nextClientOrderId(1);
        send(client, new LoginAccepted(OrderEntry.SESSION_NAME, 1).encode());
        send(client, new Notice(Notice.Code.LOGGED_IN, 1, "epoch").encode());
        send(client, loggedIn);
    }

    private static void acceptFirst(Socket client) throws IOException {
        UnsafeBuffer accepted = response(OrderAcceptedEncoder.BLOCK_LENGTH);
        new OrderAcceptedEncoder()
                .wrapAndApplyHeader(accepted, 1, new MessageHeaderEncoder())
                .time(VENUE_NANOS)
                .clientOrderId(1);
        send(client, accepted);
    }

    private static UnsafeBuffer response(int blockLength) {
        UnsafeBuffer packet = new UnsafeBuffer(new byte[1 + Envelope.HEADER_BYTES + blockLength]);
        packet.putByte(0, Soup.SEQUENCED_DATA);
        return packet;
    }
}
