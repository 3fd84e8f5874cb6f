package meridian.harness.feeds;

import static meridian.harness.feeds.Listings.MID;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import meridian.client.dropcopy.DropCopyClient;
import meridian.client.dropcopy.DropCopyListener;
import meridian.dropcopy.DropCopy;
import meridian.platform.NodeRole;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Wire;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.FixReader;
import meridian.protocol.fix.FixWriter;
import meridian.protocol.fix.Tag;
import meridian.protocol.sbe.ClearingBalanceChangedEncoder;
import meridian.protocol.sbe.ClearingFillDecoder;
import meridian.protocol.sbe.ClearingFillEncoder;
import meridian.protocol.sbe.ClearingLogonAnsweredDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.SessionKind;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** A venue with drop copy, and firms that speak FIX to it. */
abstract class DropCopyScene {
    static final int FIRM = 2;
    static final int OTHER_FIRM = 3;
    static final int LONG_LIVED_FIRM = 4;

    /** The last MsgSeqNum before a reset. */
    static final long LAST = 2_147_483_520;

    static final String NOT_REACHED = "cannot resume: you expect a number that this session has not reached. Set it to"
            + " the one after the last that you have had from this session, which is at most 3";

    final ScriptedVenue venue;
    List<InetSocketAddress> frontEnds;
    long firmsClockErrorNanos;
    long firmsLastNumber;
    String firmsName = "FIRM";
    String firmsTarget = Fix.VENUE;
    int firmsFrontEnd;

    DropCopyScene() {
        this(new ScriptedVenue(2));
    }

    DropCopyScene(ScriptedVenue venue) {
        this.venue = venue;
    }

    @BeforeEach
    void twoFirmsHaveADepositAndAFillEach() {
        venue.openSession(FIRM, SessionKind.Clearing);
        venue.openSession(OTHER_FIRM, SessionKind.Clearing);
        venue.openTrader(10, FIRM, 1_000_000_000_000L);
        venue.openTrader(11, OTHER_FIRM, 1_000_000_000_000L);
        venue.openTrader(98, 0, 1_000_000_000_000L);
        venue.openTrader(99, 0, 1_000_000_000_000L);
        venue.trade(98, 99, 1, MID, 5); // Which concerns neither.
        venue.trade(11, 10, 1, MID, 7);
        frontEnds = venue.start(NodeRole.DROPCOPY, DropCopy::new);
    }

    @AfterEach
    void close() {
        venue.close();
    }

    /** Its reports 3-1 and 4-1 have the last two numbers before the reset, and 5-1 the first after it. */
    void tradeAcrossTheReset() {
        venue.openSession(LONG_LIVED_FIRM, SessionKind.Clearing);
        venue.openTrader(12, LONG_LIVED_FIRM, 1_000_000_000_000L);
        venue.earlierClearingMessages = LAST - 3; // And then its deposit.
        venue.restartFrontEnds();
        for (int count = 0; count < 3; count++) {
            venue.trade(12, 11, 1, MID, 1);
        }
    }

    List<String> newsOfAClientWith(String password) {
        return newsOfAClientWith(password, 1);
    }

    List<String> newsOfAClientWith(String password, long next) {
        List<String> news = new ArrayList<>();
        venue.clients.add(
                new DropCopyClient(venue, venue, frontEnds, FIRM, firmsName, password, next, new DropCopyListener() {
                    @Override
                    public void onFill(long number, DirectBuffer fill, int offset, int length) {
                        news.add("a fill");
                    }

                    @Override
                    public void onBalanceChanged(long number, DirectBuffer change, int offset, int length) {
                        news.add("a deposit");
                    }

                    @Override
                    public void onFailed(String reason) {
                        news.add(reason);
                    }
                }));
        venue.run(4_000);
        return news;
    }

    List<DirectBuffer> reportsOf(int firm) {
        List<DirectBuffer> reports = new ArrayList<>();
        for (ScriptedVenue.Output output : venue.stream(Channel.CLEARING, firm)) {
            UnsafeBuffer report = new UnsafeBuffer(output.message().byteArray().clone());
            long timeNanos = Envelope.timeNanos(report, 0) / 1_000_000 * 1_000_000;
            if (Envelope.templateId(report, 0) == ClearingFillDecoder.TEMPLATE_ID) {
                new ClearingFillEncoder()
                        .wrap(report, Envelope.HEADER_BYTES)
                        .time(timeNanos)
                        .sinceLastReport(0);
                reports.add(report);
            } else if (Envelope.templateId(report, 0) == ClearingBalanceChangedEncoder.TEMPLATE_ID) {
                new ClearingBalanceChangedEncoder()
                        .wrap(report, Envelope.HEADER_BYTES)
                        .time(timeNanos)
                        .sinceLastReport(0);
                reports.add(report);
            }
        }
        return reports;
    }

    Stream<ClearingLogonAnsweredDecoder> logonAnswersOf(int sessionId) {
        return venue.stream(Channel.CLEARING, sessionId).stream()
                .map(ScriptedVenue.Output::message)
                .filter(message -> Envelope.templateId(message, 0) == ClearingLogonAnsweredDecoder.TEMPLATE_ID)
                .map(message ->
                        new ClearingLogonAnsweredDecoder().wrapAndApplyHeader(message, 0, new MessageHeaderDecoder()));
    }

    /** Speaks FIX by hand, and notes each message as its number, its type and what tells it apart. */
    final class Firm implements LinkHandler {
        final List<String> heard = new ArrayList<>();
        final List<Long> reportNumbers = new ArrayList<>();
        final List<String> rejections = new ArrayList<>();
        private final FixReader reader = new FixReader(this::note);
        private final FixWriter writer = new FixWriter(firmsName, firmsTarget);
        final Link link = venue.connect(frontEnds.get(firmsFrontEnd), Wire.RAW, this);
        private long number = firmsLastNumber;
        long sendingNanos;

        Firm() {
            venue.runUntil("the connection", link::isOpen);
        }

        Firm(int sessionId, String password, Consumer<FixWriter> extra) {
            this();
            logOn(sessionId, password, extra);
        }

        void logOn(int sessionId, String password, Consumer<FixWriter> extra) {
            send(
                    Fix.LOGON,
                    body -> extra.accept(body.integer(Tag.ENCRYPT_METHOD, 0)
                            .integer(Tag.HEART_BT_INT, 1)
                            .integer(Tag.USERNAME, sessionId)
                            .text(Tag.PASSWORD, password)));
        }

        void resend(long from, long through) {
            send(
                    Fix.RESEND_REQUEST,
                    body -> body.integer(Tag.BEGIN_SEQ_NO, from).integer(Tag.END_SEQ_NO, through));
        }

        void answer(String testRequestId) {
            send(Fix.HEARTBEAT, body -> body.text(Tag.TEST_REQ_ID, testRequestId));
        }

        void reject(long rejected, int reason) {
            send(
                    Fix.REJECT,
                    body -> body.integer(Tag.REF_SEQ_NUM, rejected).integer(Tag.SESSION_REJECT_REASON, reason));
        }

        /** A BusinessMessageReject that it first sent under that number, before this Logon. */
        void rejectAgain(long sentAs, long rejected) {
            long last = number;
            number = sentAs - 1;
            send(
                    Fix.BUSINESS_REJECT,
                    body -> body.character(Tag.POSS_DUP_FLAG, 'Y')
                            .time(Tag.ORIG_SENDING_TIME, 0)
                            .integer(Tag.REF_SEQ_NUM, rejected));
            number = last;
        }

        /** For the numbers from the first up to the next, which it used before this Logon. */
        void gapFill(long first, long next) {
            long last = number;
            number = first - 1;
            send(
                    Fix.SEQUENCE_RESET,
                    body -> body.character(Tag.POSS_DUP_FLAG, 'Y')
                            .character(Tag.GAP_FILL_FLAG, 'Y')
                            .integer(Tag.NEW_SEQ_NO, next));
            number = last;
        }

        void stay(int seconds, boolean reading) {
            venue.runUntil("the Logon", () -> sendingNanos != 0);
            for (int second = 0; second < seconds; second++) {
                heard.stream()
                        .map(line -> line.split(" "))
                        .filter(words -> reading && words.length == 3 && words[1].equals("1"))
                        .forEach(test -> send(Fix.HEARTBEAT, body -> body.text(Tag.TEST_REQ_ID, test[2])));
                assertThat(heard).doesNotContain("closed");
                heard.clear();
                send(Fix.HEARTBEAT, body -> {});
                venue.run(1_000);
            }
        }

        void expectOnlyReports(String... reports) {
            venue.run(500);
            assertThat(heard)
                    .filteredOn(line -> line.split(" ")[1].matches("8|BA"))
                    .containsExactly(reports);
        }

        void send(char type, Consumer<FixWriter> body) {
            body.accept(writer.begin(type, ++number, venue.epochNanos() + firmsClockErrorNanos));
            link.send(writer.finish(), writer.offset(), writer.length());
            link.flush();
        }

        void expect(String... messages) {
            venue.runUntil(String.join(", ", messages), () -> heard.size() >= messages.length);
            assertThat(heard).containsExactly(messages);
            heard.clear();
        }

        private void note(FixMessage message) {
            String line = message.integer(Tag.MSG_SEQ_NUM) + " " + message.text(Tag.MSG_TYPE);
            line += message.flag(Tag.POSS_DUP_FLAG) ? " again" : "";
            line += message.flag(Tag.POSS_RESEND) ? " repeat" : "";
            sendingNanos = message.time(Tag.SENDING_TIME);
            for (int tag :
                    new int[] {Tag.EXEC_ID, Tag.BEGIN_SEQ_NO, Tag.END_SEQ_NO, Tag.NEW_SEQ_NO, Tag.TEST_REQ_ID, Tag.TEXT
                    }) {
                line += message.has(tag) ? " " + message.text(tag) : "";
            }
            heard.add(line);
            if (message.has(Tag.SESSION_REJECT_REASON)) {
                rejections.add("of " + message.integer(Tag.REF_SEQ_NUM) + ", tag " + message.integer(Tag.REF_TAG_ID)
                        + ", reason " + message.integer(Tag.SESSION_REJECT_REASON));
            }
            if (message.has(Tag.SECONDARY_ORDER_ID)) {
                reportNumbers.add(message.integer(Tag.SECONDARY_ORDER_ID));
            }
        }

        @Override
        public void onOpen(Link opened) {}

        @Override
        public void onFrame(Link from, DirectBuffer bytes, int offset, int length) {
            reader.read(bytes, offset, length);
        }

        @Override
        public void onClose(Link closed, String reason) {
            heard.add("closed");
        }
    }
}
