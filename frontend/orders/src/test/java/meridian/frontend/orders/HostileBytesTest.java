package meridian.frontend.orders;

import static meridian.frontend.orders.BareClient.loggedIn;
import static meridian.frontend.orders.SteppedVenue.ALICE;
import static meridian.frontend.orders.SteppedVenue.BOB;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.protocol.soup.LoginAccepted;
import meridian.protocol.soup.LoginRequest;
import meridian.protocol.soup.MalformedPacketException;
import meridian.protocol.soup.Notice;
import meridian.protocol.soup.Soup;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The build replays these seeds. To search for more: {@code JAZZER_FUZZ=1 mvn -pl frontend/orders -am test
 * -Dtest=HostileBytesTest#NAME -Dsurefire.failIfNoSpecifiedTests=false}.
 */
@Tag("slow")
class HostileBytesTest {
    /** The input is packets, each after a one-byte length. They are sent once without logging in and once after. */
    @MethodSource("damagedConversations")
    @FuzzTest(maxDuration = "60s")
    void noPacketsDisturbAnotherSession(byte[] input) {
        SteppedVenue venue = new SteppedVenue();
        BareClient alice = loggedIn(venue, 1, ALICE, 0);
        for (BareClient hostile : new BareClient[] {new BareClient(venue, 1), loggedIn(venue, 1, BOB, 0)}) {
            for (int at = 0; at < input.length; at += 1 + (input[at] & 0xFF)) {
                int end = Math.min(input.length, at + 1 + (input[at] & 0xFF));
                hostile.send(Soup.packet(Arrays.copyOfRange(input, at + 1, end)));
                venue.runMillis(1);
            }
        }
        alice.orders(1, 1);
        venue.runMillis(10);

        assertThat(alice.outcomes()).containsExactly(1L);
        assertThat(venue.frontEnd(1).gauge("requests_in_flight")).isZero();
    }

    @MethodSource("damagedConversations")
    @FuzzTest(maxDuration = "30s")
    void decodersFailOnlyAsTheyDeclare(byte[] input) {
        if (input.length < 2) {
            return;
        }
        DirectBuffer bytes = Soup.packet(input);
        int length = Math.min(input[0] & 0x7F | 1, input.length - 1);
        Notice.decode(bytes, 1, length);
        try {
            if (input[1] == Soup.LOGIN_ACCEPTED) {
                assertThat(LoginAccepted.decode(bytes, 1, length).nextNumber()).isNotNegative();
            } else {
                assertThat(LoginRequest.decode(bytes, 1, length).nextNumber()).isNotNegative();
            }
        } catch (MalformedPacketException e) {
            assertThat(e.getMessage()).isNotBlank();
        }
    }

    static Stream<byte[]> damagedConversations() {
        return IntStream.range(0, 60).mapToObj(seed -> {
            byte[] conversation = conversation(seed % 2 == 0);
            Random random = new Random(seed);
            for (int damage = 0; damage < seed / 10; damage++) {
                conversation[random.nextInt(conversation.length)] = (byte) random.nextInt();
            }
            return conversation;
        });
    }

    private static byte[] conversation(boolean withLogin) {
        ExpandableArrayBuffer bytes = new ExpandableArrayBuffer();
        int at = 0;
        if (withLogin) {
            DirectBuffer login = new LoginRequest("30", SteppedVenue.PASSWORD, "", 1).encode();
            bytes.putByte(at++, (byte) login.capacity());
            bytes.putBytes(at, login, 0, login.capacity());
            at += login.capacity();
        }
        for (DirectBuffer request : new DirectBuffer[] {Messages.order(1), Messages.cancel(2, 1), Messages.order(3)}) {
            bytes.putByte(at++, (byte) (1 + request.capacity()));
            bytes.putByte(at++, Soup.UNSEQUENCED_DATA);
            bytes.putBytes(at, request, 0, request.capacity());
            at += request.capacity();
        }
        return Arrays.copyOf(bytes.byteArray(), at);
    }
}
