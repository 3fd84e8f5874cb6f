package meridian.platform;

/** Limits a rate. Each use costs some time, and time that goes unused is saved up, as far as one burst. */
public final class Allowance {
    private final long burstNanos;
    private long spentUntilNanos;

    public Allowance(long burstNanos, long nowNanos) {
        this.burstNanos = burstNanos;
        spentUntilNanos = nowNanos - burstNanos;
    }

    public boolean isLeft(long nowNanos) {
        return nowNanos - spentUntilNanos >= 0;
    }

    /** Is negative while it is overdrawn. */
    public long leftNanos(long nowNanos) {
        return Math.min(nowNanos - spentUntilNanos, burstNanos);
    }

    /** It may overdraw, which later uses then wait for. */
    public void spend(long costNanos, long nowNanos) {
        spentUntilNanos = nowNanos - leftNanos(nowNanos) + costNanos;
    }
}
