package meridian.client.query;

import java.util.List;
import meridian.protocol.sbe.FeeTierReportDecoder;

/** The most that an account in this tier pays, in hundredths of a percent. A negative rate is a rebate. */
public record FeeTier(
        int tier, short spotMakerBps, short spotTakerBps, short perpetualMakerBps, short perpetualTakerBps) {
    static List<FeeTier> allOf(Replies replies) {
        return replies.all(
                new FeeTierReportDecoder(),
                report -> new FeeTier(
                        report.tier(),
                        report.spotMakerBps(),
                        report.spotTakerBps(),
                        report.perpetualMakerBps(),
                        report.perpetualTakerBps()));
    }
}
