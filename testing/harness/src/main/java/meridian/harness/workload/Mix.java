package meridian.harness.workload;

import static meridian.harness.workload.WorkloadException.require;

import java.util.stream.DoubleStream;

/** The shares of each kind of request. They need not add up to exactly 1. */
public record Mix(
        double limit, double cancel, double replace, double ioc, double fok, double market, double massCancel) {

    public enum Kind {
        LIMIT,
        CANCEL,
        REPLACE,
        IOC,
        FOK,
        MARKET,
        MASS_CANCEL
    }

    public Mix {
        var shares = DoubleStream.of(limit, cancel, replace, ioc, fok, market, massCancel)
                .summaryStatistics();
        require(shares.getMin() >= 0 && shares.getSum() > 0, "mix needs a share above 0, and none below");
    }

    /** In the order of {@link Kind}. */
    public double[] shares() {
        return new double[] {limit, cancel, replace, ioc, fok, market, massCancel};
    }
}
