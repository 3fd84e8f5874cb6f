package meridian.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static meridian.core.fixture.Exchange.COINS;
import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.SPOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.LongStream;
import meridian.core.fixture.Cores;
import meridian.core.fixture.Sender;
import meridian.core.snapshot.FrozenState;
import meridian.core.view.TagMemoryView;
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
import meridian.protocol.version.KnownVersions;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A heap of 48 MB leaves about 7 MB for tags, which is 130,000 of them. */
class TagMemoryTest {
    private static final int HEAP_MEGABYTES = 48;
    private static final int OVERFLOW = 200_000;
    private static final int CLEARING = 2;
    private static final int SELLER = 3;
    private static final int BUSY = 4;
    private static final int QUIET = 5;
    private static final int LAST = 44;

    private final Set<RejectReason> rejections = EnumSet.noneOf(RejectReason.class);
    private final Core core = new Core(this::onOutput);
    private final Sender send = new Sender(core);
    private long tags;

    @BeforeEach
    void open() {
        send.genesis(2, KnownVersions.ALL.newest());
        send.alive(Sender.NODE, 2, HEAP_MEGABYTES);
        send.openSession(CLEARING, SessionKind.Clearing, 0);
        send.listAsset(DOLLARS, 0);
        send.listAsset(COINS, 0);
        send.listing(SPOT, InstrumentKind.Spot, COINS, 100);
        send.request(Sender.OPERATOR);
        for (int trader = SELLER; trader <= LAST; trader++) {
            send.openAccount(trader, CLEARING, 10_000);
            send.deposit(trader, DOLLARS, 1_000_000_000);
            send.openSession(trader, SessionKind.Trader, trader);
        }
        send.deposit(SELLER, COINS, 1_000_000);
        send.order(SPOT, Side.Sell, 100, 100_000);
        send.request(SELLER);
        send.tick();
        assertThat(rejections).isEmpty();
    }

    @Test
    void noNumberOfTagsHasAnOrderRejectedAndTheGaugeSaysHowFarBackTheyGo() {
        flood(BUSY, 100_000);
        assertThat(core.tagMemory().seconds()).isEqualTo(TagMemoryView.FOR_EVER);

        flood(BUSY, OVERFLOW);

        TagMemoryView memory = core.tagMemory();
        assertThat(rejections).isEmpty();
        assertThat(memory.bytes() + core.footprintBytes()).isCloseTo(core.roomBytes(), within(1_000L));
        assertThat(memory.seconds()).isCloseTo(memory.tags() / 1_000, within(1L));
        assertThat(isKnown(BUSY, tags - memory.tags() + 1)).isTrue();
        assertThat(isKnown(BUSY, tags - memory.tags())).isFalse();
        assertThat(core.stateBytes()).isLessThan(core.roomBytes());
    }

    /** By docs/sizing.md, 310 orders a second need 17 MB of heap beyond the 31 MB that the footprint takes. */
    @Test
    void withTheDocumentedSizingEveryTagLastsFiveMinutes() {
        for (int tick = 0; tick < 7_000; tick++) {
            for (int count = 0; count < 31; count++) {
                order(count % 2 == 0 ? BUSY : QUIET + count, 99);
            }
            send.advance(MILLISECONDS.toNanos(100));
            send.tick();
        }

        assertThat(core.tagMemory().seconds()).isGreaterThanOrEqualTo(300);
        assertThat(isKnown(BUSY, tags + 1 - 31 * 3_000)).isTrue();
    }

    @Test
    @ExpectedToFail(value = "RC7: no bounded memory holds every tag for ever", withExceptions = AssertionError.class)
    void aTagOutlastsAnyNumberOfOthers() {
        flood(BUSY, OVERFLOW);

        assertThat(isKnown(BUSY, 1)).isTrue();
    }

    @Test
    void theTagsOfOrdersThatNeverTradedGoFirst() {
        for (int count = 0; count < 12_000; count++) {
            order(BUSY, 100);
        }

        flood(BUSY, 2 * OVERFLOW);

        assertThat(LongStream.rangeClosed(1, 12_000)).allMatch(tag -> isKnown(BUSY, tag));
        assertThat(isKnown(BUSY, 12_001)).isFalse();
        assertThat(core.tagMemory().tradedSeconds()).isEqualTo(TagMemoryView.FOR_EVER);
    }

    @Test
    void theyAlsoDoWhenManySessionsTogetherFillTheQueue() {
        int sessions = LAST - QUIET + 1;
        for (int count = 0; count < 2 * OVERFLOW; count++) {
            order(QUIET + count % sessions, count / sessions % 16 == 0 ? 100 : 99);
        }

        assertThat(isKnown(QUIET, 1)).isTrue();
        assertThat(isKnown(QUIET, 1 + sessions)).isFalse();
    }

    @Test
    void oneSessionsFloodTakesNoTagFromTheOthersHoweverOldThoseAre() {
        flood(QUIET, 4_096);

        flood(BUSY, 3 * OVERFLOW);

        assertThat(LongStream.rangeClosed(1, 4_096)).allMatch(tag -> isKnown(QUIET, tag));
    }

    @Test
    void aFastSessionAmongManySlowOnesKeepsItsTagsForAsLongAsTheQueueDoes() {
        for (int count = 0; count < OVERFLOW; count++) {
            order(count % 20 == 0 ? BUSY : QUIET + count % (LAST - QUIET + 1), 99);
        }

        assertThat(isKnown(BUSY, tags + 1 - 80_000)).isTrue();
    }

    @Test
    void tagsGiveTheirRoomToOrdersEvenWhileASnapshotIsBeingTaken() throws IOException {
        flood(BUSY, OVERFLOW);
        long tagsBefore = core.tagMemory().tags();
        long stateBytes = core.stateBytes();
        byte[] before = Cores.snapshot(core);
        ByteArrayOutputStream saved = new ByteArrayOutputStream();

        try (FrozenState frozen = core.freeze()) {
            send.setCapacity(8_000);
            for (int count = 0; count < 5_000; count++) {
                send.order(SPOT, Side.Buy, 99, 1);
                send.request(QUIET + count % 40);
                send.tick();
            }
            frozen.writeSnapshot(saved);
        }

        assertThat(rejections).isEmpty();
        assertThat(core.tagMemory().tags()).isLessThan(tagsBefore * 2 / 3);
        assertThat(core.stateBytes()).isLessThan(stateBytes + (1 << 20));
        assertThat(isKnown(BUSY, tags - core.tagMemory().tags() + 1)).isTrue();
        assertThat(saved.toByteArray()).isEqualTo(before);
        core.verify();
        assertThat(Cores.load(Cores.snapshot(core)).tagMemory()).isEqualTo(core.tagMemory());
    }

    /** A thousand a second. */
    private void flood(int session, int orders) {
        for (int count = 1; count <= orders; count++) {
            order(session, 99);
            if (count % 100 == 0) {
                send.advance(MILLISECONDS.toNanos(100));
                send.tick();
            }
        }
    }

    private void order(int session, long price) {
        send.order(SPOT, Side.Buy, price, 1).timeInForce(TimeInForce.ImmediateOrCancel);
        new ExtendedOrderEncoder()
                .wrapAndApplyHeader(send.message(), 0, new MessageHeaderEncoder())
                .tag(Long.toString(++tags));
        send.request(session);
    }

    private boolean isKnown(int account, long tag) {
        byte[] field = Arrays.copyOf(Long.toString(tag).getBytes(StandardCharsets.US_ASCII), 36);
        return core.ownOrders().tagged(account, field) != null;
    }

    private void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        if (Envelope.templateId(message, offset) == RejectedDecoder.TEMPLATE_ID) {
            rejections.add(new RejectedDecoder()
                    .wrapAndApplyHeader(message, offset, new MessageHeaderDecoder())
                    .reason());
        }
    }
}
