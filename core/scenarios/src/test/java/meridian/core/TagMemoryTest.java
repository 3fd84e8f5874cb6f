package meridian.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static meridian.core.fixture.Exchange.COINS;
import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.SPOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.LongStream;
import meridian.core.fixture.Cores;
import meridian.core.fixture.Sender;
import meridian.core.snapshot.FrozenState;
import meridian.core.view.TagMemoryView;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.ExtendedOrderEncoder;
import meridian.protocol.sbe.Flag;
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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A heap of 48 MB leaves about 7 MB for tags, which is 130,000 of them. */
@Tag("slow")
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

    /** Whether the last order has been rejected for good. */
    private boolean isFinal;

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
    void atAPaceThatTheHeapCarriesNoOrderIsRejectedAndTheGaugeSaysHowFarBackTagsGo() {
        trickle(BUSY, 100_000);
        assertThat(core.tagMemory().seconds()).isEqualTo(TagMemoryView.FOR_EVER);

        trickle(BUSY, OVERFLOW);

        TagMemoryView memory = core.tagMemory();
        assertThat(rejections).isEmpty();
        assertThat(memory.bytes() + core.footprintBytes()).isCloseTo(core.roomBytes(), within(1_000L));
        assertThat(memory.seconds()).isCloseTo(memory.tags() / 200, within(1L));
        assertThat(memory.percentQueued()).isBetween(55L, 70L);
        assertThat(isKnown(BUSY, tags - memory.tags() + 1)).isTrue();
        assertThat(isKnown(BUSY, tags - memory.tags())).isFalse();
        assertThat(core.stateBytes()).isLessThan(core.roomBytes());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 40})
    void atAnyPaceATagMakesOneOrderForFiveMinutes(int sessions) throws IOException {
        List<Long> accepted = new ArrayList<>();
        for (int count = 1; count <= 3 * OVERFLOW; count++) {
            rejections.clear();
            order(BUSY + (int) ((tags + 1) % sessions), 99);
            if (rejections.isEmpty()) {
                accepted.add(tags);
            }
            if (count % 250 == 0) {
                pass(100);
            }
        }
        assertThat(rejections).containsExactly(RejectReason.VenueFull);
        assertThat(accepted).hasSizeGreaterThan(70_000);
        assertThat(core.stateBytes()).isLessThan(core.roomBytes());

        for (long tag : accepted) {
            rejections.clear();
            tags = tag - 1;
            order(BUSY + (int) (tag % sessions), 99);
            assertThat(rejections).as("the repeat of %d", tag).containsExactly(RejectReason.DuplicateTag);
        }
        core.verify();
        assertThat(Cores.load(Cores.snapshot(core)).tagMemory()).isEqualTo(core.tagMemory());
    }

    @Test
    void aRefusalForWantOfAPlaceIsFinalAndOthersTradeOnAndSoDoesItsAccountLater() {
        flood(BUSY, 110_000);
        long refused = tags;
        rejections.clear();

        flood(QUIET, 10_000);
        assertThat(rejections).isEmpty();
        letFiveMinutesPass();
        order(BUSY, 99);
        assertThat(rejections).isEmpty();

        tags = refused - 1;
        order(BUSY, 99);
        assertThat(rejections).containsExactly(RejectReason.VenueFull);
    }

    @Test
    void atAnyPaceNoOrderExecutesWithinFiveMinutesOfARejectionThatWasCalledFinal() {
        List<Long> rejectedForGood = new ArrayList<>();
        for (int count = 0; count < OVERFLOW; count++) {
            order(BUSY, count % 100 == 0 ? 0 : 99);
            if (isFinal) {
                rejectedForGood.add(tags);
            }
        }
        send.alive(Sender.NODE, 2, 4 * HEAP_MEGABYTES);
        pass(100);

        assertThat(rejectedForGood).hasSizeGreaterThan(500).allMatch(tag -> {
            tags = tag - 1;
            order(BUSY, 99);
            return isFinal;
        });
    }

    @Test
    void aRefusalBecomesFinalWhenItIsRepeatedOnceThereIsAPlace() throws IOException {
        flood(BUSY, 110_000);
        long refused = tags--;
        order(BUSY, 99);
        assertThat(isFinal).isFalse();
        letFiveMinutesPass();

        tags = refused - 1;
        order(BUSY, 99);
        assertThat(isFinal).isTrue();

        for (int count = 0; count < OVERFLOW; count++) {
            order(BUSY, 99);
        }
        tags = refused - 1;
        order(BUSY, 99);
        assertThat(isFinal).isTrue();
        core.verify();
        assertThat(Cores.load(Cores.snapshot(core)).tagMemory()).isEqualTo(core.tagMemory());
    }

    @Test
    void aTagThatSaysWhenItWasMadeMakesOneOrderAtAnyAge() {
        String old = uuidOfNow();
        order(BUSY, 99, old);
        trickle(BUSY, OVERFLOW);

        order(BUSY, 99, uuidOfNow());
        order(BUSY, 99, old.replace("-7", "-4"));
        order(BUSY, 99, "00" + old.substring(2));
        assertThat(rejections).isEmpty();

        order(BUSY, 99, old);
        assertThat(rejections).containsExactly(RejectReason.TagForgotten);
    }

    private String uuidOfNow() {
        return new UUID(NANOSECONDS.toMillis(send.nowNanos()) << 16 | 0x7abc, 0x9abc_def0_1234_5678L).toString();
    }

    @Test
    void ordersDoNotTakeTheRoomOfTagsThatAreUnderFiveMinutesOld() {
        send.setCapacity(8_000);
        flood(BUSY, 60_000);

        for (int count = 0; count < 8_000; count++) {
            send.order(SPOT, Side.Buy, 99, 1);
            send.request(QUIET + count % 40);
            send.tick();
        }

        assertThat(rejections).containsExactly(RejectReason.VenueFull);
        assertThat(LongStream.rangeClosed(1, 60_000)).allMatch(tag -> isKnown(BUSY, tag));
        assertThat(core.footprintBytes() + 55 * 60_000).isLessThan(core.roomBytes() + 20_000);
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

        assertThat(rejections).isEmpty();
        assertThat(core.tagMemory().seconds()).isGreaterThanOrEqualTo(300);
        assertThat(isKnown(BUSY, tags + 1 - 31 * 3_000)).isTrue();
    }

    @Test
    @ExpectedToFail(value = "RC7: no bounded memory holds every tag for ever", withExceptions = AssertionError.class)
    void aTagOutlastsAnyNumberOfOthers() {
        trickle(BUSY, OVERFLOW);

        assertThat(isKnown(BUSY, 1)).isTrue();
    }

    @Test
    void theTagsOfOrdersThatNeverTradedGoFirst() {
        for (int count = 0; count < 12_000; count++) {
            order(BUSY, 100);
        }

        trickle(BUSY, 2 * OVERFLOW);

        assertThat(LongStream.rangeClosed(1, 12_000)).allMatch(tag -> isKnown(BUSY, tag));
        assertThat(isKnown(BUSY, 12_001)).isFalse();
        assertThat(core.tagMemory().tradedSeconds()).isEqualTo(TagMemoryView.FOR_EVER);
    }

    @Test
    void theyAlsoDoWhenManySessionsTogetherFillTheMemory() {
        int sessions = LAST - QUIET + 1;
        for (int count = 0; count < 2 * OVERFLOW; count++) {
            order(QUIET + count % sessions, count / sessions % 16 == 0 ? 100 : 99);
            send.advance(MILLISECONDS.toNanos(5));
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
            send.advance(MILLISECONDS.toNanos(4));
        }

        assertThat(isKnown(BUSY, tags + 1 - 74_000)).isTrue();
    }

    @Test
    void olderTagsGiveTheirRoomToOrdersEvenWhileASnapshotIsBeingTaken() throws IOException {
        trickle(BUSY, OVERFLOW);
        letFiveMinutesPass();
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

    /** A thousand a second, which is three times what the heap carries. */
    private void flood(int session, int orders) {
        sendInBursts(session, orders, 100);
    }

    /** 200 a second. */
    private void trickle(int session, int orders) {
        sendInBursts(session, orders, 20);
    }

    private void sendInBursts(int session, int orders, int eachTick) {
        for (int count = 1; count <= orders; count++) {
            order(session, 99);
            if (count % eachTick == 0) {
                pass(100);
            }
        }
    }

    private void letFiveMinutesPass() {
        for (int second = 0; second <= 300; second++) {
            pass(1_000);
        }
    }

    private void pass(long millis) {
        send.advance(MILLISECONDS.toNanos(millis));
        send.tick();
    }

    private void order(int session, long price) {
        order(session, price, Long.toString(++tags));
    }

    private void order(int session, long price, String tag) {
        isFinal = false;
        send.order(SPOT, Side.Buy, price, 1).timeInForce(TimeInForce.ImmediateOrCancel);
        new ExtendedOrderEncoder()
                .wrapAndApplyHeader(send.message(), 0, new MessageHeaderEncoder())
                .tag(tag);
        send.request(session);
    }

    private boolean isKnown(int account, long tag) {
        byte[] field = Arrays.copyOf(Long.toString(tag).getBytes(StandardCharsets.US_ASCII), 36);
        return core.ownOrders().tagged(account, field) != null;
    }

    private void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        if (Envelope.templateId(message, offset) == RejectedDecoder.TEMPLATE_ID) {
            RejectedDecoder rejected =
                    new RejectedDecoder().wrapAndApplyHeader(message, offset, new MessageHeaderDecoder());
            rejections.add(rejected.reason());
            isFinal = rejected.finalForTag() == Flag.Yes;
        }
    }
}
