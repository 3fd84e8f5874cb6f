package meridian.client.query;

import java.util.List;
import meridian.protocol.FeeRates;
import meridian.protocol.sbe.FeeTierReportDecoder;

/** The most that an account in this tier pays, as {@link FeeRates}: whole basis points, less hundredths of one. A negative rate is a rebate. */
public record FeeTier(
        int tier,
        short spotMakerBps,
        short spotTakerBps,
        short perpetualMakerBps,
        short perpetualTakerBps,
        byte spotMakerDiscount,
        byte spotTakerDiscount,
        byte perpetualMakerDiscount,
        byte perpetualTakerDiscount) {
    public FeeTier(int tier, short spotMakerBps, short spotTakerBps, short perpetualMakerBps, short perpetualTakerBps) {
        this(
                tier,
                spotMakerBps,
                spotTakerBps,
                perpetualMakerBps,
                perpetualTakerBps,
                (byte) 0,
                (byte) 0,
                (byte) 0,
                (byte) 0);
    }

    /** From rates in millionths, so that 550 is 5.5 basis points. A fraction of a basis point needs cluster version 6 to be final. */
    public static FeeTier ofRates(int tier, int spotMaker, int spotTaker, int perpetualMaker, int perpetualTaker) {
        return new FeeTier(
                tier,
                FeeRates.bps(spotMaker),
                FeeRates.bps(spotTaker),
                FeeRates.bps(perpetualMaker),
                FeeRates.bps(perpetualTaker),
                FeeRates.discount(spotMaker),
                FeeRates.discount(spotTaker),
                FeeRates.discount(perpetualMaker),
                FeeRates.discount(perpetualTaker));
    }

    /** In millionths. */
    public int spotMakerRate() {
        return FeeRates.of(spotMakerBps, spotMakerDiscount);
    }

    public int spotTakerRate() {
        return FeeRates.of(spotTakerBps, spotTakerDiscount);
    }

    public int perpetualMakerRate() {
        return FeeRates.of(perpetualMakerBps, perpetualMakerDiscount);
    }

    public int perpetualTakerRate() {
        return FeeRates.of(perpetualTakerBps, perpetualTakerDiscount);
    }

    static List<FeeTier> allOf(Replies replies) {
        return replies.all(
                new FeeTierReportDecoder(),
                report -> ofRates(
                        report.tier(),
                        FeeRates.reported(report.spotMakerBps(), report.spotMakerDiscount()),
                        FeeRates.reported(report.spotTakerBps(), report.spotTakerDiscount()),
                        FeeRates.reported(report.perpetualMakerBps(), report.perpetualMakerDiscount()),
                        FeeRates.reported(report.perpetualTakerBps(), report.perpetualTakerDiscount())));
    }
}
