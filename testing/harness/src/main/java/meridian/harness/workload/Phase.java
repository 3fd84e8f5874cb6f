package meridian.harness.workload;

import static meridian.harness.workload.WorkloadException.require;

/** A stretch of steady traffic. Keys that are left out are 0, except that a phase is measured and Poisson, and its books are full. */
public record Phase(
        double seconds,
        double rate,
        Boolean measured,
        Arrivals arrivals,
        double burstPeriodMs,
        double burstMs,
        double instrumentZipf,
        double sessionZipf,
        Mix mix,
        double sweepLevels,
        double priceMovePct,
        double resendShare,
        double invalidShare,
        double reconnectsPerS,
        double slowReaderShare,
        double makerShare,
        Double restingShare,
        Crowd crowd,
        long tick,
        double withdrawalsPerS) {
    private static final int MAX_WITHDRAWALS_PER_S = 10_000;

    public enum Arrivals {
        POISSON,
        BURSTS
    }

    public Phase {
        measured = measured == null || measured;
        arrivals = arrivals == null ? Arrivals.POISSON : arrivals;
        restingShare = restingShare == null ? 1 : restingShare;
        require(seconds > 0, "seconds must be above 0");
        require(Double.isFinite(seconds + rate), "seconds and rate must be finite numbers");
        require(rate >= 0, "rate cannot be negative");
        require(
                arrivals == Arrivals.POISSON || burstPeriodMs > 0 && burstMs >= 0 && burstMs <= burstPeriodMs,
                "bursts need burst_period_ms above 0 and burst_ms no longer than that");
        require(instrumentZipf >= 0 && sessionZipf >= 0, "instrument_zipf and session_zipf cannot be negative");
        require(tick >= 0, "tick cannot be negative");
        require(mix != null, "mix is missing");
        require(sweepLevels >= 0, "sweep_levels cannot be negative");
        require(priceMovePct > -100, "price_move_pct must be above -100");
        require(reconnectsPerS >= 0, "reconnects_per_s cannot be negative");
        require(
                withdrawalsPerS >= 0 && withdrawalsPerS <= MAX_WITHDRAWALS_PER_S,
                "withdrawals_per_s must be from 0 to " + MAX_WITHDRAWALS_PER_S);
        require(isShare(resendShare), "resend_share must be from 0 to 1");
        require(isShare(invalidShare), "invalid_share must be from 0 to 1");
        require(isShare(slowReaderShare), "slow_reader_share must be from 0 to 1");
        require(isShare(makerShare), "maker_share must be from 0 to 1");
        require(isShare(restingShare), "resting_share must be from 0 to 1");
    }

    /** With a share of its requests. Without makers, its quotes are replaces. */
    Phase part(double share, boolean hasMakers) {
        Mix own = hasMakers
                ? mix
                : new Mix(
                        mix.limit(),
                        mix.cancel(),
                        mix.replace() + mix.quote(),
                        mix.ioc(),
                        mix.fok(),
                        mix.market(),
                        mix.massCancel(),
                        mix.close(),
                        mix.stop(),
                        0);
        return new Phase(
                seconds,
                rate * share,
                measured,
                arrivals,
                burstPeriodMs,
                burstMs,
                instrumentZipf,
                sessionZipf,
                own,
                sweepLevels,
                priceMovePct,
                resendShare,
                invalidShare,
                reconnectsPerS,
                slowReaderShare,
                hasMakers ? makerShare : 0,
                restingShare,
                crowd,
                tick,
                withdrawalsPerS);
    }

    public long nanos() {
        return Math.round(seconds * 1e9);
    }

    /** The part of all its requests that the makers send. */
    public double makersPart() {
        double passive = mix.limit() + mix.cancel() + mix.replace() + mix.massCancel() + mix.quote() + mix.stop();
        return makerShare * passive / (passive + mix.ioc() + mix.fok() + mix.market() + mix.close());
    }

    public int startedSeconds() {
        return (int) Math.ceil(seconds);
    }

    private static boolean isShare(double value) {
        return value >= 0 && value <= 1;
    }
}
