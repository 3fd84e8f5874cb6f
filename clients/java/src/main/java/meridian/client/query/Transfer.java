package meridian.client.query;

import meridian.protocol.sbe.TransferKind;
import meridian.protocol.sbe.TransferReportDecoder;

/**
 * What a reference did. If it was used before a migration from data format 6, the kind is Unknown and all else is 0.
 *
 * @param accountId 0 for the venue's fees and for the insurance fund
 * @param sessionId the operator's that sent it
 * @param sequence the number of the record that carried it out
 */
public record Transfer(
        long reference,
        TransferKind kind,
        int accountId,
        int assetId,
        long amount,
        int sessionId,
        long sequence,
        long timeNanos) {
    static Transfer of(TransferReportDecoder report) {
        return new Transfer(
                report.reference(),
                report.kind(),
                report.accountId(),
                report.assetId(),
                report.amount(),
                report.sessionId(),
                report.sequence(),
                report.time());
    }
}
