package meridian.harness.feeds;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static meridian.harness.feeds.Listings.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Locale;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.Tag;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The session-level test cases of FIX 4.4 for an acceptor whose client has logged on. The engine's next number is 3. */
class FixSessionRulesTest extends DropCopyScene {
    private static final String HEADER = "49=FIRM|56=MERIDIAN|52=20270104-15:00:00|";
    private static final String RESENT = "43=Y|122=20270104-14:59:00|";

    private Firm firm;

    @BeforeEach
    void aFirmHasLoggedOn() {
        firm = new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.HEART_BT_INT, 30));
        firm.expect("3 A");
        firm.send(Fix.HEARTBEAT, body -> {});
    }

    @Test
    void aGapIsAskedForOnceAndWhatFillsItCounts() {
        ping(5);
        firm.expect("4 0 ping", "5 2 3 4");
        ping(6);
        firm.expect("6 0 ping");

        send("j", 3, RESENT + "45=3|372=A|380=0|");
        send("j", 4, RESENT + "45=2|380=0|");
        send("j", 4, RESENT + "45=1|380=0|");

        firm.expectOnlyReports("7 8 repeat 2-2");
    }

    @Test
    void aSecondGapIsAskedForWhenTheFirstIsFilled() {
        send("0", 4, "");
        send("0", 7, "");
        firm.expect("4 2 3 3");

        send("4", 3, RESENT + "123=Y|36=5|");

        firm.expect("5 BA repeat Deposit", "6 8 repeat 2-2", "7 2 5 6");
    }

    @Test
    void aNumberThatIsTooLowEndsTheSessionUnlessItIsMarkedAsResent() {
        send("1", 2, RESENT + "112=old|");
        send("4", 2, RESENT + "123=Y|36=3|");
        ping(2);

        firm.expect("4 5 MsgSeqNum too low, expecting 3 but received 2", "closed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"123=Y|", "123=N|", ""})
    void aSequenceResetMovesTheExpectedNumberUp(String mode) {
        venue.openClearingSession(5, 0, ""); // It has no reports, so none is repeated, and the venue closes at once.
        firm = new Firm(5, PASSWORD, logon -> logon.integer(Tag.HEART_BT_INT, 30));
        firm.expect("1 A");
        firm.send(Fix.HEARTBEAT, body -> {});

        send("4", 3, mode + "36=10|");
        ping(10);
        firm.expect("2 0 ping");

        ping(9);
        firm.expect("3 5 MsgSeqNum too low, expecting 11 but received 9", "closed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"123=Y|", "123=N|", ""})
    void whatItSkipsMayHaveRejectedAnyReportThatHasNoReceipt(String mode) {
        send("4", 3, mode + "36=10|");
        ping(10);

        firm.expect("4 BA repeat Deposit", "5 8 repeat 2-2", "6 0 ping");
    }

    @Test
    void aResetTakesNoNumberOfItsOwnAndCannotGoBack() {
        send("4", 1, "36=3|");
        send("4", 900, "36=2|");
        ping(3);

        firm.expect("4 3 NewSeqNo cannot be below 3", "5 0 ping");
        assertThat(firm.rejections).containsExactly("of 900, tag 36, reason 5");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            1  ; ''                  ; 112 ; 1
            1  ; 112=|               ; 112 ; 4
            2  ; 7=one|16=0|         ; 7   ; 6
            2  ; 7=2|16=1|           ; 7   ; 5
            4  ; 123=Y|36=3|         ; 36  ; 5
            0  ; 43=Y|               ; 122 ; 1
            *  ; ''                  ; 35  ; 11
            ZZ ; ''                  ; 35  ; 11
            """)
    void aFlawedMessageIsRejectedAndUsesUpItsNumber(String type, String fields, int tag, int reason) {
        send(type, 3, fields);
        ping(4);

        venue.run(500);
        assertThat(firm.heard).hasSize(2).endsWith("5 0 ping");
        assertThat(firm.rejections).containsExactly("of 3, tag " + tag + ", reason " + reason);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            49=OTHER|56=MERIDIAN|52=20270104-15:00:00|                           ; 49  ; 9
            49=FIRM|56=MERIDIAN-RECOVERY|52=20270104-15:00:00|                   ; 56  ; 9
            49=FIRM|56=MERIDIAN|52=20270104-15:00:00|43=Y|122=20270104-15:00:01| ; 122 ; 10
            """)
    void aWrongHeaderIsRejectedAndEndsTheSession(String header, int tag, int reason) {
        write(framed("35=0|34=3|" + header));

        venue.run(500);
        assertThat(firm.rejections).containsExactly("of 3, tag " + tag + ", reason " + reason);
        assertThat(firm.heard)
                .hasSize(3)
                .endsWith("closed")
                .element(1)
                .asString()
                .startsWith("5 5 ");
    }

    @Test
    void anOrderGetsABusinessRejectAndTheSessionGoesOn() {
        send("D", 3, "11=1|");
        ping(4);

        firm.expect("4 j drop copy takes only session messages", "5 0 ping");
    }

    @Test
    void aFlawedRejectIsNotRejected() {
        send("3", 3, "45=x|");
        ping(4);

        firm.expect("4 0 ping");
    }

    @ParameterizedTest
    @ValueSource(strings = {"checksum", "too short", "too long", "order", "field", "noise"})
    void aGarbledMessageIsIgnoredAndThenAskedFor(String flaw) {
        String body = "35=1|34=3|" + HEADER + "112=lost|";
        String length = "9=" + body.length();
        write(
                switch (flaw) {
                    case "checksum" -> framed(body).replace("lost", "lust");
                    case "too short" -> framed(body).replace(length, "9=" + (body.length() - 9));
                    case "too long" -> framed(body).replace(length, "9=" + (body.length() + 9));
                    case "order" -> framed("34=3|35=1|" + HEADER + "112=lost|");
                    case "field" -> framed(body + "no tag|");
                    default -> "8888=|8=FI\r\n";
                });
        ping(4);

        firm.expect("4 0 ping", "5 2 3 3");
    }

    @ParameterizedTest
    @CsvSource({"90, 91", "93, 89", "95, 96", "212, 213", "354, 355"})
    void dataMayHoldAnyBytes(int lengthTag, int dataTag) {
        send("1", 3, "112=ping|" + lengthTag + "=12|" + dataTag + "=|a|112=other|");
        firm.expect("4 0 ping");
    }

    @ParameterizedTest
    @ValueSource(ints = {4_100, 40_000})
    void aMessageThatIsTooLongIsRejectedAndUsesUpItsNumber(int bytes) {
        String inner = framed("35=1|34=4|" + HEADER + "112=inner|");
        send("1", 3, "112=long|212=" + (bytes + inner.length()) + "|213=" + "x".repeat(bytes) + inner + "|");
        ping(4);
        firm.expect("4 3 BodyLength must be from 1 to 4096", "5 0 ping");
    }

    @ParameterizedTest
    @ValueSource(strings = {"no tag|", "354=99|355=short|"})
    void aMessageThatIsMalformedEvenWhenItIsResentIsRejected(String flaw) {
        send("1", 3, RESENT + "112=lost|" + flaw);
        ping(4);
        firm.expect("4 3 MsgType must be the third field, and each field of the form tag=value", "5 0 ping");
    }

    @Test
    void anotherVersionOfFixEndsTheSession() {
        write(framed("35=0|34=3|" + HEADER).replace("4.4", "4.2"));

        firm.expect("0 3 a message must start with 8=FIX.4.4 and its BodyLength", "closed");
    }

    @Test
    void theSameRulesHoldInRecovery() {
        firmsTarget = Fix.RECOVERY;
        firm = new Firm(FIRM, PASSWORD, logon -> logon.integer(Tag.HEART_BT_INT, 30));
        firm.expect("1 A");
        String header = HEADER.replace(Fix.VENUE, Fix.RECOVERY);

        write(framed("35=AD|34=3|" + header + "569=0|"));
        firm.expect("2 3 tag 568 is missing", "3 2 2 2");
        write(framed("35=AD|34=2|" + header + RESENT + "568=highest|569=0|"));
        firm.expect("4 AQ 2");
        ping(4);

        String reason = "tag 56 must be MERIDIAN-RECOVERY, as in the Logon";
        firm.expect("5 3 " + reason, "6 5 " + reason, "closed");
    }

    private void ping(long number) {
        send("1", number, "112=ping|");
    }

    private void send(String type, long number, String fields) {
        write(framed("35=" + type + "|34=" + number + "|" + HEADER + fields));
    }

    private static String framed(String body) {
        String message = "8=FIX.4.4|9=" + body.length() + "|" + body;
        return message
                + String.format(
                        Locale.ROOT,
                        "10=%03d|",
                        message.replace('|', '\1').chars().sum() % 256);
    }

    private void write(String text) {
        byte[] bytes = text.replace('|', '\1').getBytes(US_ASCII);
        firm.link.send(new UnsafeBuffer(bytes), 0, bytes.length);
        firm.link.flush();
    }
}
