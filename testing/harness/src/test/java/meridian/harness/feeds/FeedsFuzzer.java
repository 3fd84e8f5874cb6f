package meridian.harness.feeds;

import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import meridian.dropcopy.DropCopy;
import meridian.marketdata.MarketData;
import meridian.platform.NodeRole;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.soup.LoginRequest;
import meridian.risk.Risk;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A Jazzer target: no bytes from a client may make a front end or a role throw. The first byte picks the role and whether the client
 * logs in properly first; then come frames, each led by its length.
 */
public final class FeedsFuzzer {
    static final int RISK = 0;
    static final int MARKET_DATA = 1;
    static final int DROP_COPY = 2;
    static final int LOGGED_IN = 3;

    private static final int INPUTS_PER_VENUE = 20_000;
    private static ScriptedVenue venue;
    private static int inputs;

    private FeedsFuzzer() {}

    public static void fuzzerTestOneInput(byte[] input) {
        if (input.length == 0) {
            return;
        }
        if (inputs++ % INPUTS_PER_VENUE == 0) {
            openVenue();
        }
        int choice = (input[0] & 0xFF) % (2 * LOGGED_IN);
        int role = choice % LOGGED_IN;
        boolean logIn = choice >= LOGGED_IN;
        LinkHandler server = venue.listeners.get(venue.frontEnds.get(2 * role).address());
        Link link = new Wastebasket(new InetSocketAddress(logIn ? "127.0.0.1" : "127.0.0.2", 1));
        server.onOpen(link);
        if (logIn) {
            feed(server, link, role == DROP_COPY ? fix(logon()) : soupLogin());
            venue.run(12);
        }
        for (int at = 1; at < input.length; at += 1 + (input[at] & 0xFF)) {
            byte[] frame = Arrays.copyOfRange(input, at + 1, Math.min(input.length, at + 1 + (input[at] & 0xFF)));
            // A fuzzer would seldom get a checksum right.
            boolean fixBody = role == DROP_COPY && frame.length > 0 && frame[0] == '3';
            feed(server, link, fixBody ? fix(new String(frame, StandardCharsets.ISO_8859_1)) : frame);
        }
        venue.run(8);
        server.onClose(link, "done");
    }

    static String logon() {
        return "35=A|34=1|49=FIRM|56=MERIDIAN|108=30|553=2|554=" + Listings.PASSWORD + "|";
    }

    static byte[] soupLogin() {
        return new LoginRequest("1", Listings.PASSWORD, "", 0).encode().byteArray();
    }

    static byte[] fix(String body) {
        String message = ("8=FIX.4.4|9=" + body.length() + "|" + body).replace('|', '\u0001');
        return "%s10=%03d\u0001".formatted(message, message.chars().sum() % 256).getBytes(StandardCharsets.ISO_8859_1);
    }

    static void closeVenue() {
        if (venue != null) {
            venue.close();
        }
    }

    private static void openVenue() {
        closeVenue();
        venue = new ScriptedVenue(2);
        venue.openSession(2, SessionKind.Clearing);
        venue.openTrader(10, 2, 1_000_000_000);
        venue.openTrader(11, 2, 1_000_000_000);
        venue.churn(40, 2);
        venue.start(NodeRole.RISK, Risk::new);
        venue.start(NodeRole.MARKETDATA, MarketData::new);
        venue.start(NodeRole.DROPCOPY, DropCopy::new);
    }

    private static void feed(LinkHandler server, Link link, byte[] frame) {
        if (link.isOpen()) {
            server.onFrame(link, new UnsafeBuffer(frame), 0, frame.length);
        }
    }

    private static final class Wastebasket implements Link {
        private final InetSocketAddress address;
        private boolean open = true;
        private Object attachment;

        Wastebasket(InetSocketAddress address) {
            this.address = address;
        }

        @Override
        public void send(DirectBuffer frame, int offset, int length) {
            frame.boundsCheck(offset, length);
        }

        @Override
        public void flush() {}

        @Override
        public long unreadBytes() {
            return 0;
        }

        @Override
        public long queuedBytes() {
            return 0;
        }

        @Override
        public void pauseReading(boolean paused) {}

        @Override
        public boolean isOpen() {
            return open;
        }

        @Override
        public InetSocketAddress remoteAddress() {
            return address;
        }

        @Override
        public void close() {
            open = false;
        }

        @Override
        public void attach(Object attached) {
            attachment = attached;
        }

        @Override
        public Object attachment() {
            return attachment;
        }
    }
}
