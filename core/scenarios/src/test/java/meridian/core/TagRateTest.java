package meridian.core;

import static meridian.core.fixture.Exchange.COINS;
import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.SPOT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.Set;
import meridian.core.fixture.Sender;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.ExtendedOrderEncoder;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.RejectedDecoder;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Before version 6, tags keep their rows after their orders, so a steady rate of tagged orders takes a steady part of the venue's room. */
@Tag("slow")
class TagRateTest {
    private static final int DEFAULT_HEAP_MEGABYTES = 4_096;
    private static final int LARGER_HEAP_MEGABYTES = 5_120;
    private static final int DEFAULT_CAPACITY = 2_000_000;
    private static final int OPEN_ORDERS = 1_700_000;
    private static final int CLEARING = 2;
    private static final int BUSY = 3;
    private static final int QUIET = 4;

    private final Set<RejectReason> rejections = EnumSet.noneOf(RejectReason.class);
    private final Core core = new Core(this::onOutput);
    private final Sender send = new Sender(core);
    private long tags;

    @Test
    void theDefaultHeapCarriesAWebServersWholeRateFromOneAccountBesideALargeBook() {
        open(DEFAULT_HEAP_MEGABYTES);

        trade(10_000, 305);
        long settledBytes = core.stateBytes();
        trade(10_000, 185);

        assertThat(rejections).isEmpty();
        assertThat(core.stateBytes()).isEqualTo(settledBytes).isLessThan(core.footprintBytes());
        send.setCapacity(OPEN_ORDERS);
        assertThat(rejections).isEmpty();
        assertThat(core.heapNeededBytes()).isLessThan((long) DEFAULT_HEAP_MEGABYTES << 20);

        send.alive(Sender.NODE, 2, LARGER_HEAP_MEGABYTES);
        assertThatTheDefaultCapacityFits(LARGER_HEAP_MEGABYTES);
    }

    @Test
    void underVersionFourItDoesSoBesideAFullBook() {
        open(DEFAULT_HEAP_MEGABYTES, 4);

        trade(10_000, 125);
        long settledBytes = core.stateBytes();
        trade(10_000, 185);

        assertThat(core.stateBytes()).isEqualTo(settledBytes).isLessThan(core.footprintBytes());
        assertThatTheDefaultCapacityFits(DEFAULT_HEAP_MEGABYTES);
    }

    @Test
    void beyondTheLimitTheBusiestIsRefusedAndNoTagIsForgottenEarly() {
        open(64);

        trade(1_000, 299);
        assertThat(rejections).containsExactly(RejectReason.VenueFull);

        rejections.clear();
        order(QUIET, 1);
        assertThat(rejections).isEmpty();
        order(BUSY, 1);
        assertThat(rejections).containsExactly(RejectReason.DuplicateTag);
    }

    private void assertThatTheDefaultCapacityFits(int heapMegabytes) {
        send.setCapacity(DEFAULT_CAPACITY);
        assertThat(rejections).isEmpty();
        assertThat(core.heapNeededBytes()).isLessThan((long) heapMegabytes << 20);
    }

    private void open(int heapMegabytes) {
        open(heapMegabytes, 5);
    }

    private void open(int heapMegabytes, int clusterVersion) {
        send.genesis(2, clusterVersion);
        send.alive(Sender.NODE, 2, heapMegabytes);
        send.openSession(CLEARING, SessionKind.Clearing, 0);
        send.listAsset(DOLLARS, 0);
        send.listAsset(COINS, 0);
        send.listing(SPOT, InstrumentKind.Spot, COINS, 100);
        send.request(Sender.OPERATOR);
        for (int trader = BUSY; trader <= QUIET; trader++) {
            send.openAccount(trader, CLEARING, 100);
            send.deposit(trader, DOLLARS, 1_000);
            send.openSession(trader, SessionKind.Trader, trader);
        }
    }

    private void trade(int perSecond, int seconds) {
        for (int tick = 0; tick < 10 * seconds; tick++) {
            for (int count = 0; count < perSecond / 10; count++) {
                order(BUSY, ++tags);
            }
            send.advance(100_000_000);
            send.tick();
        }
    }

    private void order(int session, long tag) {
        send.order(SPOT, Side.Buy, 99, 1).timeInForce(TimeInForce.ImmediateOrCancel);
        new ExtendedOrderEncoder()
                .wrapAndApplyHeader(send.message(), 0, new MessageHeaderEncoder())
                .tag(Long.toString(tag));
        send.request(session);
    }

    private void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        if (Envelope.templateId(message, offset) == RejectedDecoder.TEMPLATE_ID) {
            rejections.add(new RejectedDecoder()
                    .wrapAndApplyHeader(message, offset, new MessageHeaderDecoder())
                    .reason());
        }
    }
}
