package meridian.client.marketdata;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import meridian.platform.Clock;
import meridian.platform.net.ClientNetwork;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Wire;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.BookOrderAddedEncoder;
import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.soup.LoginAccepted;
import meridian.protocol.soup.LoginRequest;
import meridian.protocol.soup.Notice;
import meridian.protocol.soup.Soup;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ByRecordTest implements Clock, ClientNetwork {
    private static final short BOOK = 1;
    private static final long HOUR_MILLIS = 3_600_000;

    private final List<Long> sequences = new ArrayList<>();
    private final MarketDataClient client = new MarketDataClient(
                    this,
                    this,
                    List.of(InetSocketAddress.createUnresolved("feeds", 1)),
                    7,
                    "password",
                    (book, message, offset, length) -> sequences.add(Envelope.sequence(message, offset)))
            .byRecord();
    private final Link link = (Link) Proxy.newProxyInstance(
            Link.class.getClassLoader(), new Class<?>[] {Link.class}, (proxy, method, arguments) -> null);
    private LinkHandler handler;
    private long nowNanos;
    private long number;

    @BeforeEach
    void subscribe() {
        client.subscribe(BOOK, BookView.Orders, 1);
        logIn();
    }

    @Test
    void aRecordIsPassedOnOnceTheFrontEndSaysThatItIsWhole() {
        receiveMessageOf(100);
        receiveMessageOf(100);
        assertThat(sequences).isEmpty();
        assertThat(client.nextNumber(BOOK)).isEqualTo(1);

        receive(new Notice(Notice.Code.WHOLE, 0, "").encode());

        assertThat(sequences).containsExactly(100L, 100L);
        assertThat(client.nextNumber(BOOK)).isEqualTo(3);
    }

    @Test
    void orOnceTheNextHasBegun() {
        receiveMessageOf(100);
        receiveMessageOf(101);

        assertThat(sequences).containsExactly(100L);
    }

    @Test
    void anotherFrontEndDoesNotVouchForARecordOfWhichItHasSentNothing() {
        receiveMessageOf(100);
        client.moveOn("it has died");
        logIn();
        receive(new Notice(Notice.Code.WHOLE, 0, "").encode());
        assertThat(sequences).isEmpty();

        receiveMessageOf(100);
        receive(new Notice(Notice.Code.WHOLE, 0, "").encode());

        assertThat(sequences).containsExactly(100L, 100L);
    }

    /** The client's readings begin at an hour. */
    @Test
    void anOlderFrontEndsProofEndsARecordThatCameBeforeIt() {
        long nowMillis = HOUR_MILLIS + nowNanos / MILLISECONDS.toNanos(1);
        receiveMessageOf(100);
        receive(new Notice(Notice.Code.AS_OF, nowMillis - 1, "").encode());
        assertThat(sequences).isEmpty();

        receive(new Notice(Notice.Code.AS_OF, nowMillis + 1, "").encode());

        assertThat(sequences).containsExactly(100L);
    }

    private void logIn() {
        for (handler = null; handler == null; client.doWork(nowNanos)) {
            nowNanos += MILLISECONDS.toNanos(1);
        }
        handler.onOpen(link);
        receive(LoginAccepted.answering(LoginRequest.SCOUTING, 1, 1).encode());
    }

    private void receiveMessageOf(long sequence) {
        UnsafeBuffer packet =
                new UnsafeBuffer(new byte[1 + Envelope.HEADER_BYTES + BookOrderAddedEncoder.BLOCK_LENGTH]);
        packet.putByte(0, Soup.SEQUENCED_DATA);
        Envelope.begin(new BookOrderAddedEncoder(), new MessageHeaderEncoder(), packet, 1)
                .sequence(sequence)
                .instrumentId(BOOK)
                .number(++number);
        receive(packet);
    }

    private void receive(DirectBuffer packet) {
        handler.onFrame(link, packet, 0, packet.capacity());
    }

    @Override
    public long nanoTime() {
        return nowNanos;
    }

    @Override
    public long epochNanos() {
        return nowNanos;
    }

    @Override
    public Link connect(InetSocketAddress address, Wire wire, LinkHandler linkHandler) {
        handler = linkHandler;
        return link;
    }

    @Override
    public int poll(long maxWaitNanos) {
        return 0;
    }

    @Override
    public void wakeUp() {}

    @Override
    public void close() {}
}
