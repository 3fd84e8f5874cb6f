package meridian.client.dropcopy;

import meridian.protocol.fix.CollateralReport;
import meridian.protocol.fix.ExecutionReport;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.Tag;
import meridian.protocol.sbe.ClearingBalanceChangedEncoder;
import meridian.protocol.sbe.ClearingFillEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Turns each kind of report from FIX back into the core's message. */
final class ReportReader {
    private final UnsafeBuffer fillBytes =
            new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + ClearingFillEncoder.BLOCK_LENGTH]);
    private final UnsafeBuffer usedFillBytes = new UnsafeBuffer();
    private final MessageHeaderEncoder fillHeader = new MessageHeaderEncoder();
    private final ClearingFillEncoder fill = new ClearingFillEncoder().wrapAndApplyHeader(fillBytes, 0, fillHeader);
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
        int blockLength = message.has(Tag.CL_ORD_LINK_ID)
                ? ClearingFillEncoder.BLOCK_LENGTH
                : ClearingFillEncoder.tagEncodingOffset();
        fillHeader.blockLength(blockLength);
        usedFillBytes.wrap(fillBytes, 0, MessageHeaderEncoder.ENCODED_LENGTH + blockLength);
        return usedFillBytes;
    }
}
