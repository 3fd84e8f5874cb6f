package meridian.protocol.fix;

import static org.assertj.core.api.Assertions.assertThat;

import meridian.protocol.sbe.FixExecType;
import meridian.protocol.sbe.FixOrderReportDecoder;
import meridian.protocol.sbe.FixOrderReportEncoder;
import meridian.protocol.sbe.FixRequestKind;
import meridian.protocol.sbe.RejectReason;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class TraderReportTest {
    private final UnsafeBuffer bytes = new UnsafeBuffer(new byte[FixOrderReportEncoder.BLOCK_LENGTH]);
    private final FixOrderReportEncoder refusal = new FixOrderReportEncoder()
            .wrap(bytes, 0)
            .reportNumber(12)
            .execType(FixExecType.Refused)
            .kind(FixRequestKind.NewOrder)
            .code((byte) '1')
            .clOrdId("a");

    @Test
    void aCopyThatIsTooOldToJudgeIsGivenNoStatus() {
        refusal.refusal(RejectReason.TagForgotten);

        assertThat(message())
                .contains("|35=j|", "|372=D|", "|379=a|", "|380=1|", "(report 12)")
                .doesNotContain("|39=");
    }

    @Test
    void aRejectionThatIsRepeatedSaysSo() {
        refusal.refusal(RejectReason.InsufficientFunds).count(1);

        assertThat(message()).contains("|35=8|", "|39=8|", "|103=3|", "|58=InsufficientFunds (as for the first");
    }

    private String message() {
        FixOrderReportDecoder report =
                new FixOrderReportDecoder().wrap(bytes, 0, bytes.capacity(), FixOrderReportDecoder.SCHEMA_VERSION);
        FixWriter writer = new FixWriter("VENUE", "FIRM").begin(TraderReport.type(report), 1, 0);
        TraderReport.write(report, TraderReport.NO_INSTRUMENT, writer);
        return writer.finish()
                .getStringWithoutLengthAscii(writer.offset(), writer.length())
                .replace('\1', '|');
    }
}
