package meridian.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.client.dropcopy.DropCopyClient;
import meridian.client.dropcopy.DropCopyListener;
import meridian.client.marketdata.MarketDataClient;
import meridian.client.marketdata.MarketDataListener;
import meridian.platform.Clock;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.net.Network;
import meridian.protocol.Channel;
import meridian.protocol.ClearingStream;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.ClearingBalanceChangedDecoder;
import meridian.protocol.sbe.ClearingFillDecoder;
import meridian.protocol.sbe.RefusalReason;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A market data subscriber and a clearing firm, which must get every message of theirs once, in order and exactly. */
final class Subscribers implements MarketDataListener, DropCopyListener {
    private static final int SEQUENCED_AT = Envelope.HEADER_BYTES + ClearingFillDecoder.timeEncodingOffset();

    private final Oracle oracle;
    private final MarketDataClient marketData;
    private final DropCopyClient dropCopy;
    private final List<Viewer> viewers;
    private final Enquirer enquirer;
    private final long[] feedMessages = new long[Listings.BOOKS + 1];
    private long lastReport;
    private boolean reportsMayBeGone;
    private boolean toldThatReportsAreGone;

    Subscribers(Oracle oracle, Network network, Clock clock, ClusterConfig cluster) {
        this.oracle = oracle;
        marketData = new MarketDataClient(
                network,
                clock,
                cluster.serviceAddresses(NodeRole.MARKETDATA),
                Listings.OPERATOR,
                Messages.PASSWORD,
                this);
        dropCopy = new DropCopyClient(
                network,
                clock,
                cluster.serviceAddresses(NodeRole.DROPCOPY),
                Listings.CLEARING,
                Messages.PASSWORD,
                1,
                this);
        enquirer = new Enquirer(oracle, network, clock, cluster.serviceAddresses(NodeRole.QUERIES), this);
        viewers = Stream.of(BookView.Conflated, BookView.Orders)
                .map(view -> new Viewer(oracle, network, clock, cluster, view))
                .toList();
        IntStream.rangeClosed(1, Listings.BOOKS).forEach(book -> marketData.subscribe(book, BookView.Orders, 1));
    }

    void doWork(long nowNanos) {
        marketData.doWork(nowNanos);
        dropCopy.doWork(nowNanos);
        enquirer.poll(nowNanos);
        viewers.forEach(viewer -> viewer.doWork(nowNanos));
    }

    void endDropCopy() {
        dropCopy.close();
    }

    /** The firm may then go without, but only once it has been told so. */
    void acceptThatReportsAreGone() {
        reportsMayBeGone = true;
    }

    Optional<String> whatTheyAwait() {
        for (int book = 1; book <= Listings.BOOKS; book++) {
            if (feedMessages[book] < oracle.output(Channel.FEED, book).size()) {
                return Optional.of("feed " + book + " has stopped at " + feedMessages[book]);
            }
        }
        return nextReport() == 0 || (reportsMayBeGone && toldThatReportsAreGone)
                ? viewers.stream()
                        .flatMap(viewer -> viewer.whatItAwaits().stream())
                        .findFirst()
                        .or(enquirer::whatItAwaits)
                : Optional.of("drop copy has stopped at " + lastReport);
    }

    /** The number of the first fill that has not been reported, or 0. Other numbers go to FIX's own messages. */
    private long nextReport() {
        List<byte[]> stream = oracle.output(Channel.CLEARING, Listings.CLEARING);
        for (int index = (int) lastReport; index < stream.size(); index++) {
            if (ClearingStream.isReport(new UnsafeBuffer(stream.get(index)), 0)) {
                return index + 1;
            }
        }
        return 0;
    }

    @Override
    public void onMessage(int book, DirectBuffer message, int offset, int length) {
        oracle.checkOutput(Channel.FEED, book, ++feedMessages[book], Messages.copy(message, offset, length));
    }

    /** A replica may be behind the listing, or behind the one that served before it. */
    @Override
    public void onRefused(int book, RefusalReason reason, long oldestNumber) {
        boolean skipsOnlyWhatIsLost = reason == RefusalReason.NoLongerRetained
                && oldestNumber > feedMessages[book] + 1
                && oracle.isLost(Channel.FEED, book, oldestNumber - 1);
        oracle.demand(
                reason == RefusalReason.UnknownInstrument || skipsOnlyWhatIsLost,
                () -> "feed " + book + " was refused: " + reason);
        feedMessages[book] = skipsOnlyWhatIsLost ? oldestNumber - 1 : feedMessages[book];
        marketData.subscribe(book, BookView.Orders, feedMessages[book] + 1);
    }

    @Override
    public void onDisconnected(InetSocketAddress replica, String reason) {
        toldThatReportsAreGone |= reason.contains("no longer retained");
        oracle.onReaderDisconnected(reason);
    }

    @Override
    public void onFill(long number, DirectBuffer fill, int offset, int length) {
        onReport(number, Messages.copy(fill, offset, length), ClearingFillDecoder.sinceLastReportEncodingOffset());
    }

    @Override
    public void onBalanceChanged(long number, DirectBuffer change, int offset, int length) {
        onReport(
                number,
                Messages.copy(change, offset, length),
                ClearingBalanceChangedDecoder.sinceLastReportEncodingOffset());
    }

    private void onReport(long number, byte[] reported, int sinceLastReportOffset) {
        oracle.demand(number == nextReport(), () -> "report " + number + " came in place of " + nextReport());
        lastReport = number;
        UnsafeBuffer expected = new UnsafeBuffer(oracle.output(Channel.CLEARING, Listings.CLEARING)
                .get((int) number - 1)
                .clone());
        expected.putLong(SEQUENCED_AT, MILLISECONDS.toNanos(NANOSECONDS.toMillis(expected.getLong(SEQUENCED_AT))));
        expected.putLong(Envelope.HEADER_BYTES + sinceLastReportOffset, 0); // FIX does not carry it.
        oracle.demand(
                Arrays.equals(reported, expected.byteArray()),
                () -> "report " + number + " is not " + Messages.text(reported));
    }
}
