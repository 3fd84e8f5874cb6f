package meridian.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import meridian.core.fixture.Crowd;
import meridian.core.fixture.RiskReplicas;
import meridian.core.fixture.Sender;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One real liquidator on a simulated clock, among 990,000 accounts of which 500,000 have a position. */
@Tag("slow")
class MillionAccountsLiquidationTest {
    private static final int ACCOUNTS = 990_000;
    private static final int PAIRS = 250_000;
    private static final int BOOKS = 10;
    private static final int CLOSES = PAIRS / BOOKS;
    private static final int WITH_BIDS = 1;
    private static final int WITHOUT_BIDS = 2;
    private static final long MARK = 1_000;
    private static final long LOTS = 100;

    private final Crowd venue = new Crowd(0);
    private final Core core = venue.core;

    @Test
    void twentyFiveThousandAreClosedWithinASecondAndTheRestAreLeftAlone() {
        int maker = open();
        RiskReplicas risk = new RiskReplicas(core, venue.send, 1);
        risk.run(4_000);

        long visitsBefore = core.visits();
        IntStream.rangeClosed(1, BOOKS).forEach(book -> venue.send.index(book, MARK * 97 / 100));
        risk.run(1_000);
        assertThat(core.visits()).as("a move that endangers nobody").isEqualTo(visitsBefore);

        venue.send.index(WITH_BIDS, MARK * 94 / 100);
        venue.order(maker, WITH_BIDS, Side.Buy, CLOSES * LOTS, MARK * 94 / 100);
        assertThat(unhealthy()).isEqualTo(CLOSES);
        risk.run(600);
        assertThat(unhealthy()).as("on the book").isZero();

        venue.send.index(WITHOUT_BIDS, MARK * 92 / 100);
        assertThat(unhealthy()).isEqualTo(CLOSES);
        risk.run(1_000);
        assertThat(unhealthy()).as("by deleveraging").isZero();
    }

    private long unhealthy() {
        return IntStream.rangeClosed(1, ACCOUNTS).filter(core::belowMaintenance).count();
    }

    /** The longs of two books have only their initial margin. Returns the session of a rich account. */
    private int open() {
        for (int book = 1; book <= BOOKS; book++) {
            venue.send
                    .listing(book, InstrumentKind.Perpetual, 0, MARK)
                    .maxPrice(2 * MARK)
                    .maxQuantity(CLOSES * LOTS)
                    .maxOpenInterest(2 * CLOSES * LOTS)
                    .indexTimeoutMillis(60_000);
            venue.send.request(Sender.OPERATOR);
        }
        for (int pair = 0; pair < PAIRS; pair++) {
            int book = 1 + pair % BOOKS;
            int buyer = venue.open(2 * pair + 1, book <= WITHOUT_BIDS ? MARK * LOTS / 10 + 100 : MARK * LOTS);
            venue.trade(buyer, venue.open(2 * pair + 2, MARK * LOTS), book, LOTS, MARK);
        }
        IntStream.range(2 * PAIRS + 1, ACCOUNTS).forEach(idle -> venue.send.openAccount(idle, 0, 1));
        return venue.open(ACCOUNTS, CLOSES * LOTS * MARK);
    }
}
