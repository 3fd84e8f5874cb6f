package meridian.harness.feeds;

import static meridian.harness.feeds.Listings.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import meridian.client.dropcopy.DropCopyClient;
import meridian.client.dropcopy.DropCopyListener;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.Tag;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

class BalanceReportsTest extends DropCopyScene {
    private static final int UNSUPPORTED_MESSAGE_TYPE = 3;
    private static final int APPLICATION_NOT_AVAILABLE = 4;

    @Test
    void theLibraryHandsOnEachChangeAsTheCoreWroteIt() {
        List<DirectBuffer> reports = new ArrayList<>();
        venue.clients.add(new DropCopyClient(venue, venue, frontEnds, FIRM, PASSWORD, 1, new DropCopyListener() {
            @Override
            public void onFill(long number, DirectBuffer fill, int offset, int length) {}

            @Override
            public void onBalanceChanged(long number, DirectBuffer change, int offset, int length) {
                reports.add(ScriptedVenue.copy(change, offset, length));
            }
        }));
        venue.startTimeline(0xABCDE);
        venue.openTrader(12, FIRM, 999_000_000_000_000_000L);

        venue.runUntil("both deposits", () -> reports.size() == 2);
        assertThat(reports)
                .containsExactly(reportsOf(FIRM).get(0), reportsOf(FIRM).get(2));
    }

    @Test
    void aRejectedOneIsRepeatedUnlessTheFirmTakesNoSuchMessage() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 1));
        firm.expect("3 A", "1 BA again Deposit", "2 8 again 2-2", "3 4 again 4");

        rejectTheDeposit(firm, UNSUPPORTED_MESSAGE_TYPE);
        firm.expectOnlyReports();

        rejectTheDeposit(firm, APPLICATION_NOT_AVAILABLE);
        firm.expectOnlyReports("4 BA repeat Deposit");
    }

    private static void rejectTheDeposit(Firm firm, int reason) {
        firm.send(
                Fix.BUSINESS_REJECT,
                body -> body.integer(Tag.REF_SEQ_NUM, 1)
                        .text(Tag.REF_MSG_TYPE, Fix.COLLATERAL_REPORT)
                        .integer(Tag.BUSINESS_REJECT_REASON, reason));
    }
}
