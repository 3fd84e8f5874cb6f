package meridian.core;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static meridian.core.fixture.Crowd.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.core.fixture.Crowd;
import meridian.core.fixture.Sender;
import meridian.core.view.StorageView;
import meridian.protocol.sbe.DiskLevel;
import meridian.protocol.sbe.DiskReportEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shortage of disk refuses input (K20). There are three sequencers. */
class DisksTest {
    private final Crowd venue = new Crowd(1);
    private final Sender send = venue.send;
    private final int alice = venue.open(1, 100_000_000);
    private final int bob = venue.open(2, 100_000_000);

    @BeforeEach
    void allHaveRoom() {
        report(DiskLevel.Ample, 1, 2, 3);
    }

    @Test
    void oneFullDiskStopsNothingUntilAnotherSequencerFallsSilent() {
        for (int second = 1; second <= 10; second++) {
            send.advance(SECONDS.toNanos(1) * 95 / 100);
            report(DiskLevel.Ample, 2);
            report(DiskLevel.Full, 1);
            assertThat(storage().diskLevel()).isEqualTo(DiskLevel.Ample);
        }
        send.advance(SECONDS.toNanos(1) * 95 / 100);
        report(DiskLevel.Ample, 2);

        assertThat(storage().diskLevel()).isEqualTo(DiskLevel.Full);
    }

    @Test
    void whileTheyAreLowAPositionCanOnlyBeClosed() {
        venue.trade(alice, bob, 1, 5, PRICE);
        report(DiskLevel.Low, 1);
        report(DiskLevel.Full, 2);

        venue.order(alice, 1, Side.Sell, 6, PRICE);
        assertThat(venue.rejection()).isEqualTo(RejectReason.DisksLow);
        venue.order(alice, 1, Side.Sell, 5, PRICE);
        assertThat(venue.rejection()).isNull();
    }

    @Test
    void onceTheyAreFullTicksEmptyTheBooksUntilThereIsRoomAgain() {
        for (int order = 0; order < 6_000; order++) {
            venue.order(alice, 1, Side.Buy, 1, PRICE);
            venue.order(bob, 1, Side.Buy, 1, PRICE);
        }
        report(DiskLevel.Full, 1, 2);

        send.tick();
        assertThat(venue.core.openOrders()).isEqualTo(2_000);
        send.tick();
        venue.order(alice, 1, Side.Buy, 1, PRICE);
        assertThat(venue.rejection()).isEqualTo(RejectReason.DisksFull);
        assertThat(venue.core.openOrders()).isZero();

        report(DiskLevel.Ample, 1);
        venue.order(alice, 1, Side.Buy, 1, PRICE);
        assertThat(venue.core.openOrders()).isOne();
    }

    @Test
    void nobodyIsLiquidatedUntilThereIsRoomAgain() {
        venue.trade(venue.open(3, 10_000), bob, 1, 1_000, PRICE);
        report(DiskLevel.Full, 1, 2);
        send.index(1, 91);
        send.silenceRisk();

        for (int tick = 0; tick < 80; tick++) {
            send.advance(SECONDS.toNanos(1) / 10);
            send.tick();
        }
        assertThat(venue.core.account(3).liquidationCount()).isZero();

        report(DiskLevel.Ample, 1, 2);
        send.tick();
        assertThat(venue.core.account(3).liquidationCount()).isOne();
    }

    @Test
    void neitherAnOutageNorAStepOfTheClocksUsesUpTheRetentionPeriod() {
        long before = storage().keepFromSecond();
        send.advance(DAYS.toNanos(30));
        send.tick();

        assertThat(storage().keepFromSecond()).isEqualTo(before);
        assertThat(storage().retentionSeconds()).isEqualTo(DAYS.toSeconds(4));
    }

    private StorageView storage() {
        return venue.core.control().storage();
    }

    private void report(DiskLevel level, int... sequencers) {
        for (int node : sequencers) {
            send.write(new DiskReportEncoder()::wrapAndApplyHeader)
                    .sequencer(Flag.Yes)
                    .quorum((short) 2)
                    .level(level);
            send.service(node);
        }
    }
}
