package meridian.simulation;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Function;
import java.util.stream.IntStream;
import meridian.client.marketdata.LocalBook;
import meridian.client.marketdata.MarketDataClient;
import meridian.client.marketdata.MarketDataListener;
import meridian.platform.Clock;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.net.Network;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.ConflatedLevelsDecoder;
import meridian.protocol.sbe.RefusalReason;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.SnapshotEndDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A subscriber whose books front ends put together: from conflated levels, or from a fresh snapshot now and then. */
final class Viewer implements MarketDataListener {
    private static final int DEPTH = ConflatedLevelsDecoder.bidPricesLength();
    private static final int MESSAGES_PER_SNAPSHOT = 25;

    private final Oracle oracle;
    private final BookView view;
    private final MarketDataClient client;
    private final LocalBook[] shown = new LocalBook[Listings.BOOKS + 1];
    private final LocalBook[] truth = new LocalBook[Listings.BOOKS + 1];
    private final Queue<Integer> toSubscribe = new ArrayDeque<>();

    Viewer(Oracle oracle, Network network, Clock clock, ClusterConfig cluster, BookView view) {
        this.oracle = oracle;
        this.view = view;
        client = new MarketDataClient(
                network, clock, cluster.serviceAddresses(NodeRole.FEEDS), Listings.OPERATOR, Messages.PASSWORD, this);
        Arrays.setAll(shown, book -> new LocalBook());
        Arrays.setAll(truth, book -> new LocalBook());
        IntStream.rangeClosed(1, Listings.BOOKS).forEach(toSubscribe::add);
    }

    void doWork(long nowNanos) {
        while (!toSubscribe.isEmpty()) {
            client.subscribe(toSubscribe.remove(), view, MarketDataClient.FROM_SNAPSHOT);
        }
        client.doWork(nowNanos);
    }

    Optional<String> whatItAwaits() {
        return IntStream.rangeClosed(1, Listings.BOOKS)
                .filter(book ->
                        shown[book].number() < oracle.output(Channel.FEED, book).size())
                .mapToObj(book -> "the " + view + " view of book " + book + " has stopped at " + shown[book].number())
                .findFirst();
    }

    @Override
    public void onMessage(int book, DirectBuffer message, int offset, int length) {
        shown[book].apply(message, offset, length);
        int templateId = Envelope.templateId(message, offset);
        if (templateId == ConflatedLevelsDecoder.TEMPLATE_ID || templateId == SnapshotEndDecoder.TEMPLATE_ID) {
            compare(book);
        } else if (shown[book].complete() && shown[book].number() % MESSAGES_PER_SNAPSHOT == 0) {
            client.unsubscribe(book);
            toSubscribe.add(book);
        }
    }

    @Override
    public void onRefused(int book, RefusalReason reason, long oldestNumber) {
        boolean needsWhatIsLost =
                reason == RefusalReason.NoLongerRetained && oracle.isLost(Channel.FEED, book, shown[book].number() + 1);
        oracle.demand(
                reason == RefusalReason.UnknownInstrument || needsWhatIsLost,
                () -> "book " + book + " was refused at " + shown[book].number() + ": " + reason);
        toSubscribe.add(book);
    }

    @Override
    public void onDisconnected(InetSocketAddress frontEnd, String reason) {
        oracle.onReaderDisconnected(reason);
    }

    private void compare(int book) {
        long number = shown[book].number();
        List<byte[]> feed = oracle.output(Channel.FEED, book);
        oracle.demand(number <= feed.size(), () -> "book " + book + " never had a number " + number);
        // A new snapshot may come from a front end that is behind the last.
        truth[book] = truth[book].number() > number ? new LocalBook() : truth[book];
        while (truth[book].number() < number) {
            byte[] message = feed.get((int) truth[book].number());
            truth[book].apply(new UnsafeBuffer(message), 0, message.length);
        }
        oracle.demand(
                contents(shown[book]).equals(contents(truth[book])),
                () -> "the " + view + " view of book " + book + " at " + number + " is " + contents(shown[book])
                        + ", not " + contents(truth[book]));
    }

    private List<?> contents(LocalBook book) {
        Function<Side, List<?>> entries =
                side -> view == BookView.Orders ? book.orders(side) : book.levels(side, DEPTH);
        return List.of(
                book.status(), book.indexPrice(), book.markPrice(), entries.apply(Side.Buy), entries.apply(Side.Sell));
    }
}
