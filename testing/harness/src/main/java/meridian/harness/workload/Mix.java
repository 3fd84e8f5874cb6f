package meridian.harness.workload;

import static meridian.harness.workload.WorkloadException.require;

import java.util.Arrays;
import java.util.stream.DoubleStream;

/** The shares of each kind of request. They need not add up to exactly 1. */
public record Mix(
        double limit,
        double cancel,
        double replace,
        double ioc,
        double fok,
        double market,
        double massCancel,
        double close,
        double stop,
        double quote) {

    /** On each side of a mass quote. */
    public static final int QUOTED_LEVELS = 5;

    public enum Kind {
        LIMIT,
        CANCEL,
        REPLACE,
        IOC,
        FOK,
        MARKET,
        MASS_CANCEL,
        CLOSE,
        QUOTE,
        STOP;

        public boolean isAggressive() {
            return this == IOC || this == FOK || this == MARKET || this == CLOSE;
        }
    }

    public Mix {
        var shares = DoubleStream.of(limit, cancel, replace, ioc, fok, market, massCancel, close, quote, stop)
                .summaryStatistics();
        require(shares.getMin() >= 0 && shares.getSum() > 0, "mix needs a share above 0, and none below");
    }

    public Mix(double limit, double cancel, double replace, double ioc, double fok, double market, double massCancel) {
        this(limit, cancel, replace, ioc, fok, market, massCancel, 0, 0, 0);
    }

    /** In the order of {@link Kind}. The length decides what a seed draws, so the kinds after mass cancels are there only as far as they are used. */
    public double[] shares() {
        double[] shares = {limit, cancel, replace, ioc, fok, market, massCancel, close, quote, stop};
        int length = shares.length;
        while (length > Kind.CLOSE.ordinal() && shares[length - 1] == 0) {
            length--;
        }
        return Arrays.copyOf(shares, length);
    }
}
