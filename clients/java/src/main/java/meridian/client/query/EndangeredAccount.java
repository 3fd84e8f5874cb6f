package meridian.client.query;

import meridian.protocol.sbe.MarginReportDecoder;

/** An account whose equity would be below its maintenance margin after an amendment. The size is that of its position on the amended book. */
public record EndangeredAccount(
        int accountId, long size, long equity, long maintenanceMargin, long amendedMaintenanceMargin) {
    static EndangeredAccount of(MarginReportDecoder report) {
        return new EndangeredAccount(
                report.accountId(),
                report.size(),
                report.equity(),
                report.maintenanceMargin(),
                report.amendedMaintenanceMargin());
    }
}
