package meridian.protocol.fix;

import static org.assertj.core.api.Assertions.assertThat;

import meridian.protocol.sbe.FixExecType;
import meridian.protocol.sbe.FixOrderReportDecoder;
import meridian.protocol.sbe.FixOrderReportEncoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.Side;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class TraderReportTest {
    /** Release 0.5.0 may have sent it already, and a resend must have the same contents (TA5). */
    @Test
    void aTriggeredStopHasARestatementReasonOnlyInAReportOfVersionSix() {
        assertThat(triggeredUnder(5)).contains("|150=D|").doesNotContain("|378=");
        assertThat(triggeredUnder(6)).contains("|150=D|", "|378=8|");
    }

    @Test
    void anUndecidedOrderIsNotCalledRejected() {
        assertThat(written(FixExecType.Undecided, 7))
                .contains("|35=j|", "|380=4|", "|58=VenueFull")
                .doesNotContain("|39=");
    }

    private static String triggeredUnder(int version) {
        return written(FixExecType.Triggered, version);
    }

    private static String written(FixExecType type, int version) {
        UnsafeBuffer report = new UnsafeBuffer(new byte[1_024]);
        MessageHeaderEncoder header = new MessageHeaderEncoder();
        new FixOrderReportEncoder()
                .wrapAndApplyHeader(report, 0, header)
                .orderId(1)
                .side(Side.Buy)
                .clOrdId("a")
                .execType(type);
        header.version(version);
        FixOrderReportDecoder read =
                new FixOrderReportDecoder().wrapAndApplyHeader(report, 0, new MessageHeaderDecoder());
        FixWriter message = TraderReport.begin(read, new FixWriter("A", "B"), 1, 0);
        TraderReport.write(read, new ExecutionReport.Notation("BTC-USD", 2, 8, 6), message);
        return message.finish()
                .getStringWithoutLengthAscii(message.offset(), message.length())
                .replace('\1', '|');
    }
}
