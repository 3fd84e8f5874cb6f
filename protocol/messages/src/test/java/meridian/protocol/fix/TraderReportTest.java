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

    private static String triggeredUnder(int version) {
        UnsafeBuffer report = new UnsafeBuffer(new byte[1_024]);
        MessageHeaderEncoder header = new MessageHeaderEncoder();
        new FixOrderReportEncoder()
                .wrapAndApplyHeader(report, 0, header)
                .orderId(1)
                .side(Side.Buy)
                .execType(FixExecType.Triggered);
        header.version(version);
        FixWriter message = new FixWriter("A", "B").begin(Fix.EXECUTION_REPORT, 1, 0);
        TraderReport.write(
                new FixOrderReportDecoder().wrapAndApplyHeader(report, 0, new MessageHeaderDecoder()),
                new ExecutionReport.Notation("BTC-USD", 2, 8, 6),
                message);
        return message.finish()
                .getStringWithoutLengthAscii(message.offset(), message.length())
                .replace('\1', '|');
    }
}
