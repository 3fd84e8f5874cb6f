package meridian.harness.feeds;

import static meridian.harness.feeds.Listings.MID;
import static meridian.harness.feeds.Listings.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.Tag;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A session has one engine (F21, F22), and a Logon that is refused is told why (U9). */
class FirmSessionsTest extends DropCopyScene {
    private static final int STANDBY = 5;
    private static final String REPLACED = "0 3 the session has logged on through another connection";

    @Test
    void eachEngineHasItsOwnNumbersAndRepeatsButTheFirmsReportNumbers() {
        venue.openClearingSession(STANDBY, FIRM, "STANDBY");
        Firm primary = new Firm(FIRM, PASSWORD, logon -> {});
        primary.expect("3 A");
        firmsName = "STANDBY";
        Firm standby = new Firm(STANDBY, PASSWORD, logon -> {});
        standby.expect("1 A");

        venue.trade(10, 11, 1, MID, 1);
        standby.expect("2 8 3-1");
        standby.reject(2, 99);
        standby.expect("3 8 repeat 3-1");
        venue.trade(10, 11, 1, MID, 1);

        standby.expect("4 8 4-1");
        primary.expect("4 8 3-1", "5 8 4-1");
        assertThat(primary.reportNumbers).containsExactly(3L, 4L);
        assertThat(standby.reportNumbers).containsExactly(3L, 3L, 4L);
    }

    @Test
    void anAccountThatNamesAnySessionOfAFirmIsReportedToAllOfThem() {
        venue.openClearingSession(STANDBY, FIRM, "");
        venue.openTrader(12, STANDBY, 1_000_000_000_000L);
        Firm primary = new Firm(FIRM, PASSWORD, logon -> {});
        primary.expect("4 A");

        venue.trade(12, 11, 1, MID, 1);

        primary.expect("5 8 3-1");
    }

    @Test
    void anotherNameIsRefusedAndEndsNothingUntilTheOperatorGivesItTheSession() {
        Firm primary = new Firm(FIRM, PASSWORD, logon -> {});
        primary.expect("3 A");
        firmsName = "STANDBY";

        new Firm(FIRM, PASSWORD, logon -> {})
                .expect(
                        "0 3 the session belongs to SenderCompID 'FIRM': each engine needs a session of its own",
                        "closed");
        venue.trade(10, 11, 1, MID, 1);
        primary.expect("4 4 5", "5 8 3-1");

        venue.setSenderCompId(FIRM, "STANDBY");
        new Firm(FIRM, PASSWORD, logon -> {}).expect("6 A");
        primary.expect(REPLACED);
    }

    /** The released library makes up a new one at each start. */
    @Test
    void aLifelongLogonFixesNoName() {
        new Firm(FIRM, PASSWORD, logon -> logon.text(Tag.TARGET_SUB_ID, Fix.LIFELONG)).expect("3 A");
        firmsName = "ANOTHER";

        new Firm(FIRM, PASSWORD, logon -> logon.text(Tag.TARGET_SUB_ID, Fix.LIFELONG)).expect("4 A");
    }

    @Test
    void aLogonEndsTheConnectionAtAFrozenFrontEndWhichStillPassesOnItsReject() {
        Firm earlier = new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 2));
        earlier.expect("3 A", "2 8 again 2-2", "3 4 again 4");
        venue.frontEnds.get(0).frozen = true;
        firmsFrontEnd = 1;
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("4 A");
        earlier.reject(2, 99);
        earlier.send(Fix.TEST_REQUEST, body -> body.text(Tag.TEST_REQ_ID, "ping"));
        venue.trade(10, 11, 1, MID, 1);
        firm.expect("5 8 3-1");

        venue.frontEnds.get(0).frozen = false;

        firm.expect("6 8 repeat 2-2");
        earlier.expect(REPLACED);
    }

    @Test
    void anEngineIsAskedAgainOnlyForWhatTheVenueHasMissed() {
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        firm.expect("3 A");
        firm.send(Fix.LOGOUT, body -> {});
        firm.expect("4 1 RECEIPT-4", "5 5 as requested", "closed");
        venue.restartFrontEnds();

        firmsLastNumber = 2;
        new Firm(FIRM, PASSWORD, logon -> {}).expect("6 A", "7 1 RECEIPT-7");
        venue.restartFrontEnds();

        firmsLastNumber = 7;
        new Firm(FIRM, PASSWORD, logon -> {}).expect("8 A", "9 2 4 7");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            56=MERIDIAN; 56=Meridian; TargetCompID (56) must be exactly MERIDIAN
            56=MERIDIAN; '56=MERIDIAN '; TargetCompID (56) must be exactly MERIDIAN
            FIX.4.4; FIX.4.2; must start with 8=FIX.4.4
            FIX.4.4; FIXT.1.1; must start with 8=FIX.4.4
            35=A; 35=D; must be a Logon
            49=FIRM; 49=BÖRSE; SenderCompID (49) must be printable ASCII
            553=2; 553=FIRM; Username (553) must be the ID
            553=2; '553=2 '; Username (553) must be the ID
            553=2; 58=x; Username (553) must be the ID
            554=; 58=; Password (554) is missing
            554=; 554=x; wrong session or password
            108=30; 108=0; HeartBtInt must be from 1
            108=30; 108=30s; tag 108 is malformed
            34=1; 58=x; tag 34 is missing
            |; ^; BodyLength
            """)
    void aMistypedLogonIsToldWhyAndCounted(String right, String wrong, String reason) {
        String body = ("35=A|34=1|49=FIRM|56=MERIDIAN|98=0|108=30|553=2|554=" + PASSWORD + "|").replace(right, wrong);
        String summed = ("8=FIX.4.4|9=".replace(right, wrong) + body.length() + "|" + body).replace('|', '\1');
        byte[] logon =
                (summed + "10=%03d\1".formatted(summed.chars().sum() % 256)).getBytes(StandardCharsets.ISO_8859_1);
        Firm firm = new Firm();

        firm.link.send(new UnsafeBuffer(logon), 0, logon.length);
        firm.link.flush();

        venue.runUntil("the end", () -> firm.heard.contains("closed"));
        assertThat(firm.heard.get(0))
                .startsWith(reason.contains("TargetCompID") ? "0 5" : "0 3")
                .contains(reason);
        assertThat(venue.frontEnds.get(0).admin.status()).containsEntry("logons_refused", 1L);
    }
}
