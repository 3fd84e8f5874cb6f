package meridian.harness.feeds;

import static meridian.harness.feeds.Listings.MID;
import static meridian.harness.feeds.Listings.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cluster version 5 has no receipts, and going back to it makes the core forget them. */
class ReceiptsAcrossVersionsTest extends DropCopyScene {
    private static final int TRADER = 10;

    ReceiptsAcrossVersionsTest() {
        super(ScriptedVenue.foundedOn(5, 2));
        venue.deadDesks = 1;
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 6})
    void whatAResetHasRepeatedIsStillMarkedAfterARollback(int versionAtTheEnd) {
        venue.switchTo(6);
        firmsTarget = Fix.ORDERS;
        Firm first = reset();
        first.expect("1 A");
        venue.trade(TRADER, 11, 1, MID, 1);
        first.link.close();
        Firm second = reset();
        second.expect("1 A", "2 1 RESET");
        second.answer("RESET");
        venue.run(200);
        venue.trade(TRADER, 11, 1, MID, 1);
        venue.run(200);
        assertThat(reports(second))
                .anyMatch(line -> line.contains("repeat"))
                .anyMatch(line -> !line.contains("repeat"));

        venue.switchTo(5);
        venue.switchTo(versionAtTheEnd);
        venue.restartFrontEnds();
        firmsLastNumber = 20;
        Firm third = new Firm(TRADER, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 3));
        venue.run(200);

        assertThat(reports(third)).map(line -> line.replace("again ", "")).isEqualTo(reports(second));
    }

    @Test
    void aLostRejectEarnsARepeatBeforeTheSessionsFirstReceipt() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.HEART_BT_INT, 30));
        firm.expect("3 A");
        venue.switchTo(6);
        venue.trade(TRADER, 11, 1, MID, 1);
        firm.expect("4 8 3-1");
        firm.reject(4, Fix.BAD_SENDING_TIME);
        venue.restartFrontEnds();

        firmsLastNumber = 2;
        firm = new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.HEART_BT_INT, 30));
        firm.expect("5 A", "6 2 1 2");
        firm.gapFill(1, 4);
        venue.run(200);

        assertThat(reports(firm)).anyMatch(line -> line.endsWith("repeat 3-1"));
    }

    private Firm reset() {
        return new Firm(
                TRADER,
                PASSWORD,
                logon -> logon.character(Tag.RESET_SEQ_NUM_FLAG, 'Y').integer(Tag.HEART_BT_INT, 30));
    }

    private static List<String> reports(Firm firm) {
        return firm.heard.stream().filter(line -> line.matches("[0-9]+ 8 .*")).toList();
    }
}
