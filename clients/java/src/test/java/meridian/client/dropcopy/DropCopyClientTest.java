package meridian.client.dropcopy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import meridian.platform.Clock;
import meridian.platform.net.ClientNetwork;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Wire;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixWriter;
import meridian.protocol.fix.Tag;
import meridian.protocol.sbe.ClearingFillDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The test is the client's clock, its network and its replicas. */
class DropCopyClientTest implements Clock, ClientNetwork {
    private static final InetSocketAddress ONE = InetSocketAddress.createUnresolved("dropcopy-1", 1);
    private static final InetSocketAddress OTHER = InetSocketAddress.createUnresolved("dropcopy-2", 1);

    private final List<String> heard = new ArrayList<>();
    private final DropCopyListener listener = new DropCopyListener() {
        @Override
        public void onFill(long number, DirectBuffer message, int offset, int length) {
            ClearingFillDecoder fill =
                    new ClearingFillDecoder().wrapAndApplyHeader(message, offset, new MessageHeaderDecoder());
            heard.add(fill.liquidity() + " " + fill.orderRef());
        }

        @Override
        public void onFailed(String reason) {
            heard.add(reason);
        }
    };
    private final DropCopyClient client =
            new DropCopyClient(this, this, List.of(ONE, OTHER), 7, "password", 1, listener);
    private final FixWriter writer = new FixWriter(Fix.VENUE, "7");
    private final Link link = (Link) Proxy.newProxyInstance(
            Link.class.getClassLoader(), new Class<?>[] {Link.class}, (proxy, method, arguments) -> null);
    private LinkHandler handler;
    private long nowNanos;
    private int dials;

    @BeforeEach
    void logOn() {
        run(1);
        handler.onOpen(link);
        receive(Fix.LOGON);
        assertThat(client.connected()).isTrue();
    }

    @Test
    void leavesASilentReplicaInTimeToBeLessThanTwoSecondsBehind() {
        InetSocketAddress silent = client.replica();

        // The next replica needs the rest, to have a Logon numbered and to send what was missed.
        run(1_300);

        assertThat(client.replica()).isNotEqualTo(silent);
    }

    @Test
    void staysWithAnIdleReplicaWhoseHeartbeatsWaitForTheirNumbers() {
        for (int heartbeats = 0; heartbeats < 5; heartbeats++) {
            run(1_200);
            receive(Fix.HEARTBEAT);
        }

        assertThat(client.connected()).isTrue();
    }

    @Test
    void aKindOfFillThatItDoesNotKnowIsPassedOnAsUnknown() {
        receiveFill("5", "Novation");

        assertThat(heard).containsExactly("NULL_VAL 5");
    }

    @Test
    void theHighestNumberIsRead() {
        receiveFill(Long.toString(Long.MAX_VALUE), "Bust");

        assertThat(heard).containsExactly("Bust " + Long.MAX_VALUE);
    }

    @Test
    void aReportThatItCanNeverReadEndsItWithTheReason() {
        for (int attempt = 0; attempt < 20 && heard.isEmpty(); attempt++) {
            receiveFill("9223372036854775808", "Bust");
            for (int dialsBefore = dials; dials == dialsBefore && heard.isEmpty(); ) {
                run(1);
            }
            handler.onOpen(link);
        }

        assertThat(heard).singleElement().asString().contains("cannot read", "tag 11");
        assertThat(client.nextNumber()).isEqualTo(2);
    }

    private void receiveFill(String orderRef, String kind) {
        writer.begin(Fix.EXECUTION_REPORT, client.nextNumber(), nowNanos)
                .pair(Tag.EXEC_ID, 1, 1, 0)
                .text(Tag.CL_ORD_ID, orderRef)
                .text(Tag.TEXT, kind)
                .time(Tag.TRANSACT_TIME, nowNanos);
        IntStream.of(
                        Tag.SECONDARY_EXEC_ID,
                        Tag.ACCOUNT,
                        Tag.SECONDARY_CL_ORD_ID,
                        Tag.ORDER_ID,
                        Tag.SECURITY_ID,
                        Tag.SIDE,
                        Tag.LAST_PX,
                        Tag.LAST_QTY,
                        Tag.LEAVES_QTY,
                        Tag.CUM_QTY,
                        Tag.GROSS_TRADE_AMT,
                        Tag.COMMISSION)
                .forEach(tag -> writer.integer(tag, 1));
        handler.onFrame(link, writer.finish(), writer.offset(), writer.length());
    }

    private void run(int millis) {
        for (int past = 0; past < millis; past++) {
            nowNanos += MILLISECONDS.toNanos(1);
            client.doWork(nowNanos);
        }
    }

    private void receive(char type) {
        writer.begin(type, client.nextNumber(), nowNanos);
        handler.onFrame(link, writer.finish(), writer.offset(), writer.length());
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
        dials++;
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
