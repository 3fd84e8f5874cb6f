package meridian.harness.feeds;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static meridian.harness.feeds.Listings.MID;
import static meridian.harness.feeds.Listings.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import meridian.client.connection.ServerRota;
import meridian.client.dropcopy.DropCopyClient;
import meridian.client.marketdata.MarketDataClient;
import meridian.dropcopy.DropCopy;
import meridian.marketdata.MarketData;
import meridian.platform.NodeRole;
import meridian.protocol.sbe.SessionKind;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A zone or a site takes several front ends with it, and a reader may try those one after another. */
class SilentFrontEndsTest {
    private static final int FIRM = 2;

    private final ScriptedVenue venue = new ScriptedVenue(1);
    private final List<AutoCloseable> sockets = new ArrayList<>(List.of(venue));

    @BeforeEach
    void openAccounts() {
        venue.openSession(FIRM, SessionKind.Clearing);
        venue.openTrader(10, FIRM, 1_000_000_000_000L);
        venue.openTrader(11, 0, 1_000_000_000_000L);
    }

    @AfterEach
    void close() {
        CloseHelper.closeAll(sockets);
    }

    @Test
    void aFirmIsInTimeThoughItsOwnAndTheNextAreFrozen() throws IOException {
        List<InetSocketAddress> real = venue.start(NodeRole.DROPCOPY, DropCopy::new);
        List<Long> fills = new ArrayList<>();
        var client = new DropCopyClient(
                venue,
                venue,
                triedInOrder(real.get(0), frozen(), real.get(1)),
                FIRM,
                PASSWORD,
                1,
                (number, fill, offset, length) -> fills.add(number));
        venue.clients.add(client);
        venue.runUntil("the Logon", client::connected);
        venue.run(50);

        venue.frontEndAt(real.get(0)).frozen = true;
        venue.trade(10, 11, 1, MID, 1);

        assertThat(millisUntil(() -> !fills.isEmpty())).isBetween(1_000L, 1_750L);
    }

    /** Each client stands for the engine's turn at one address. */
    @Test
    @ExpectedToFail(
            value = "X42: an engine spends its two seconds where nobody hears it",
            withExceptions = AssertionError.class)
    void soIsAnEngineThatWaitsAsLongAtEachAddress() throws IOException {
        List<InetSocketAddress> real = venue.start(NodeRole.DROPCOPY, DropCopy::new);
        List<Long> fills = new ArrayList<>();
        venue.frontEndAt(real.get(0)).frozen = true;
        venue.trade(10, 11, 1, MID, 1);
        long tradedNanos = venue.nanoTime();

        for (InetSocketAddress address : List.of(real.get(0), frozen(), real.get(1))) {
            var turn = new DropCopyClient(
                    venue,
                    venue,
                    List.of(address),
                    FIRM,
                    PASSWORD,
                    1,
                    (number, fill, offset, length) -> fills.add(venue.nanoTime()));
            venue.clients.add(turn);
            venue.run(1_250);
            turn.close();
        }

        assertThat(NANOSECONDS.toMillis(fills.get(0) - tradedNanos)).isLessThan(2_000);
    }

    @Test
    void aNewReaderPassesOverTwoMachinesThatCannotBeReached() throws IOException {
        InetSocketAddress real =
                venue.start(NodeRole.MARKETDATA, MarketData::new).get(0);
        var client = new MarketDataClient(
                venue,
                venue,
                triedInOrder(unreachable(), unreachable(), real),
                FIRM,
                PASSWORD,
                (book, message, offset, length) -> {});
        venue.clients.add(client);

        assertThat(millisUntil(client::connected)).isBetween(250L, 750L);
    }

    private InetSocketAddress frozen() throws IOException {
        ServerSocket port = new ServerSocket(0, 2, InetAddress.getLoopbackAddress());
        sockets.add(port);
        return (InetSocketAddress) port.getLocalSocketAddress();
    }

    /** The kernel does not answer for a port whose queue is full. */
    private InetSocketAddress unreachable() throws IOException {
        InetSocketAddress port = frozen();
        for (int count = 0; count < 4; count++) {
            SocketChannel queued = SocketChannel.open();
            sockets.add(queued);
            queued.configureBlocking(false);
            queued.connect(port);
        }
        return port;
    }

    /** Undoes the session's own shuffle. */
    private static List<InetSocketAddress> triedInOrder(InetSocketAddress... wanted) {
        List<InetSocketAddress> shuffled = new ServerRota(List.of(wanted), FIRM).byPreference();
        return List.of(wanted).stream()
                .map(each -> wanted[shuffled.indexOf(each)])
                .toList();
    }

    private long millisUntil(BooleanSupplier done) {
        long startNanos = venue.nanoTime();
        venue.runUntil("the reader", done);
        return NANOSECONDS.toMillis(venue.nanoTime() - startNanos);
    }
}
