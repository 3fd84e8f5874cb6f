package meridian.client.dropcopy;

import meridian.protocol.fix.CollateralReport;
import meridian.protocol.fix.ExecutionReport;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.sbe.ClearingBalanceChangedEncoder;
import meridian.protocol.sbe.ClearingFillEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Turns each kind of report from FIX back into the core's message. */
final class ReportReader {
    private final UnsafeBuffer fillBytes =
            new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + ClearingFillEncoder.BLOCK_LENGTH]);
    private final ClearingFillEncoder fill =
            new ClearingFillEncoder().wrapAndApplyHeader(fillBytes, 0, new MessageHeaderEncoder());
    private final UnsafeBuffer changeBytes = new UnsafeBuffer(
            new byte[MessageHeaderEncoder.ENCODED_LENGTH + ClearingBalanceChangedEncoder.BLOCK_LENGTH]);
    private final ClearingBalanceChangedEncoder change =
            new ClearingBalanceChangedEncoder().wrapAndApplyHeader(changeBytes, 0, new MessageHeaderEncoder());

    /** Returns a buffer that the report fills until the next call, or null if the message is no report. */
    DirectBuffer read(FixMessage message) {
        if (message.isOfType(Fix.COLLATERAL_REPORT)) {
            CollateralReport.read(message, change);
            return changeBytes;
        }
        if (message.type() != Fix.EXECUTION_REPORT) {
            return null;
        }
        ExecutionReport.read(message, fill);
        return fillBytes;
    }
}
