package meridian.frontend.orders;

import static java.nio.ByteOrder.BIG_ENDIAN;
import static meridian.frontend.orders.SteppedVenue.ALICE;
import static meridian.frontend.orders.SteppedVenue.BOB;
import static meridian.frontend.orders.SteppedVenue.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import meridian.client.shared.SharingNetwork;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Wire;
import meridian.protocol.soup.LoginRequest;
import meridian.protocol.soup.Notice;
import meridian.protocol.soup.Soup;
import meridian.simulator.SimulatedNetwork;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** The packets of docs/shared-connections.md, as a client without the library sends them. */
class SharedPacketsTest implements LinkHandler {
    private final SteppedVenue venue = new SteppedVenue();
    private final SimulatedNetwork network = venue.newNetwork("10.0.0.1");
    private final List<String> heard = new ArrayList<>();
    private Link link;

    private void share() {
        venue.stepAlso(nowNanos -> network.poll(0));
        link = network.connect(venue.frontEnd(1).address(), Wire.SOUP, this);
        venue.runMillis(1);
        send(new Notice(Notice.Code.SHARE, 0, "?").encode());
    }

    private void send(DirectBuffer packet) {
        link.send(packet, 0, packet.capacity());
    }

    private void name(long channel) {
        UnsafeBuffer packet = new UnsafeBuffer(new byte[9]);
        packet.putByte(0, (byte) 'C');
        packet.putLong(1, channel, BIG_ENDIAN);
        send(packet);
    }

    private void logIn(int sessionId) {
        send(new LoginRequest(Integer.toString(sessionId), PASSWORD, "", 0).encode());
    }

    private List<String> answer() {
        heard.clear();
        link.flush();
        venue.runMillis(15);
        return heard;
    }

    private void assertEndsFor(String rule) {
        assertThat(answer()).anyMatch(packet -> packet.startsWith("protocol_error") && packet.contains(rule));
        assertThat(heard).endsWith("closed");
        venue.runMillis(100); // One that is held back ends at its next visit.
        assertThat(venue.frontEnd(1).sessions().size()).isZero();
    }

    @Test
    void channelsAreNamedOnlyWhenTheyChangeAndTheConnectionEndsWithTheLast() {
        share();
        logIn(ALICE);
        assertThat(answer()).startsWith("G16", "G20", "A").endsWith("S");
        name(2);
        logIn(BOB);
        assertThat(answer()).containsSubsequence("C2", "A", "S");
        name(1);
        send(Soup.packet(Soup.LOGOUT_REQUEST));
        assertThat(answer()).containsExactly("C1", "X");
        name(2);
        send(Soup.packet((byte) 'X'));
        assertThat(answer()).containsExactly("closed");
    }

    @Test
    void aChannelBeyondTheGrantEndsTheConnection() {
        share();
        for (int channel = 2; channel <= 17; channel++) {
            name(channel);
        }
        assertEndsFor("granted");
    }

    @Test
    void soDoesCreditForNothing() {
        share();
        send(Soup.packet((byte) 'K'));
        assertEndsFor("credit");
    }

    @Test
    void soDoesNamingChannelsForNothing() {
        share();
        name(1);
        name(1);
        assertEndsFor("must follow");
    }

    @Test
    void soDoesSendingOnToAChannelThatHasEnded() {
        share();
        name(2);
        send(Soup.packet(Soup.LOGOUT_REQUEST));
        for (int beat = 0; beat < 1_000; beat++) {
            send(Soup.packet(Soup.CLIENT_HEARTBEAT));
        }
        assertEndsFor("have ended");
    }

    @Test
    void soDoesIgnoringTheWindow() {
        share();
        logIn(ALICE);
        answer();
        for (int beat = 0; beat < 90_000; beat++) {
            send(Soup.packet(Soup.CLIENT_HEARTBEAT));
        }
        assertEndsFor("window");
    }

    /** Release 0.5.0 answers the question as it does any debug packet, and so does this front end to a scout. */
    @Test
    void theLibraryConnectsEachSessionByItselfToAFrontEndThatDoesNotShare() {
        Uplink scouting = new Uplink(network, venue);
        scouting.beginsAsAScout = true;
        SharingNetwork sharing = new SharingNetwork(scouting, venue);
        venue.stepAlso(nowNanos -> sharing.poll(0));
        List<Link> links = List.of(
                sharing.connect(venue.frontEnd(1).address(), Wire.SOUP, this),
                sharing.connect(venue.frontEnd(1).address(), Wire.SOUP, this));
        venue.runMillis(10);
        for (int index = 0; index < links.size(); index++) {
            link = links.get(index);
            logIn(ALICE + index);
            assertThat(answer()).contains("A", "S").doesNotContain("closed");
        }
        assertThat(scouting.dials).isEqualTo(3);
    }

    @Override
    public void onOpen(Link opened) {}

    @Override
    public void onFrame(Link from, DirectBuffer packet, int offset, int length) {
        char type = (char) packet.getByte(offset);
        heard.add(
                switch (type) {
                    case 'C', 'G' -> "" + type + packet.getLong(offset + 1, BIG_ENDIAN);
                    case '+' -> Notice.decode(packet, offset, length).toString();
                    default -> "" + type;
                });
    }

    @Override
    public void onClose(Link closed, String reason) {
        heard.add("closed");
    }
}
