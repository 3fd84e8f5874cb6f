package meridian.harness.protocols;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import meridian.harness.watch.Findings;
import meridian.harness.workload.WorkloadFile;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.ExtendedOrderEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.OrderAcceptedEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The sequence has one order of a web trader, which the model has accepted as its order 7. */
class AnswerCheckTest {
    private static final Map<String, Long> WRONG = Map.of("WRONG_ANSWER", 1L);
    private static final Split SPLIT = new Split(WorkloadFile.parse("""
            name = "two"
            sessions = 2
            accounts = 1
            instruments = 1
            book_levels = 1
            protocols = { web_sessions = 0.5, web_requests = 0.5 }
            phase = [{ seconds = 1, rate = 1, mix = { limit = 1 } }]
            """));

    @TempDir
    private Path directory;

    @Test
    void theRightAnswerPassesUnlessItIsLate() throws IOException {
        assertThat(judge(2, Facts.carriedOut(order(100), 7))).isEmpty();
        assertThat(judge(3, Facts.carriedOut(order(100), 7))).containsOnlyKeys("LATE_ANSWER");
    }

    @Test
    void everyOtherAnswerIsFound() throws IOException {
        long right = Facts.carriedOut(order(100), 7);
        assertThat(judge(0, Facts.carriedOut(order(105), 7)))
                .as("an altered price")
                .isEqualTo(WRONG);
        assertThat(judge(0, Facts.carriedOut(order(100), 8)))
                .as("another order's ID")
                .isEqualTo(WRONG);
        assertThat(judge(0, Facts.rejected(order(100), RejectReason.InsufficientFunds)))
                .isEqualTo(WRONG);
        assertThat(judge(0, AnswerLog.NO_FACT)).as("said not to be carried out").isEqualTo(WRONG);
        assertThat(judge(0, right, right))
                .as("an order that the sequence lacks")
                .isEqualTo(WRONG);
    }

    private static long order(long price) {
        return new Instruction(Instruction.Kind.ORDER, 1, 1, 1, Side.Buy, TimeInForce.GoodTillCancel, price, 10)
                .digest();
    }

    private Map<String, Long> judge(int waitedSeconds, long... told) throws IOException {
        AnswerCheck check = new AnswerCheck(SPLIT);
        UnsafeBuffer bytes = new UnsafeBuffer(new byte[Envelope.MAX_REQUEST_BYTES]);
        Envelope.begin(new ExtendedOrderEncoder(), new MessageHeaderEncoder(), bytes, 0)
                .instrumentId((short) 1)
                .side(Side.Buy)
                .timeInForce(TimeInForce.GoodTillCancel)
                .price(100)
                .quantity(10)
                .tag("1");
        check.onRecord(1, 0, RecordKind.REQUEST, SPLIT.sessionId(0), bytes, 0, bytes.capacity());
        Envelope.begin(new OrderAcceptedEncoder(), new MessageHeaderEncoder(), bytes, 0)
                .clientOrderId(7)
                .side(Side.Buy);
        check.onOutput(Channel.RESPONSE, SPLIT.sessionId(0), 1, bytes, 0, bytes.capacity());

        Path recording = directory.resolve("load.recording");
        try (AnswerLog log = new AnswerLog(recording)) {
            for (long fact : told) {
                log.add(0, fact, 0, TimeUnit.SECONDS.toNanos(waitedSeconds));
            }
        }
        Findings findings = new Findings();
        check.judge(List.of(recording), List.of(), findings);
        return findings.counts();
    }
}
