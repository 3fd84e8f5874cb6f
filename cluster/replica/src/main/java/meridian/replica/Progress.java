package meridian.replica;

import java.util.concurrent.TimeUnit;

/** How this replica is getting on: whether it is close to the head and being certified. */
final class Progress {
    /** More than credits let queue up in an overload, when liquidations and feeds must go on. At low rates {@link RecentHead} decides. */
    private static final long CLOSE_BEHIND = 150_000;

    private static final long RECENT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long RATE_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final RecentHead recentHead = new RecentHead(RECENT_NANOS);
    private boolean everCertified;
    private boolean reachedHead;
    private boolean closeBehind;
    private long certified;
    private long certifiedAtNanos;
    private long settledAtNanos;
    private long nearHeadAtNanos;
    private long windowStartNanos;
    private long windowStartBehind;
    private long secondsToCatchUp = -1;

    Progress(long nowNanos, Follower follower) {
        certified = follower.applied();
        settledAtNanos = nowNanos;
        nearHeadAtNanos = nowNanos;
        windowStartNanos = nowNanos;
    }

    void update(long nowNanos, Follower follower, long head) {
        long newlyCertified = follower.certifier().certified();
        if (newlyCertified > certified) {
            certified = newlyCertified;
            certifiedAtNanos = nowNanos;
            settledAtNanos = nowNanos;
            everCertified = true;
        } else if (certified == follower.applied()) {
            settledAtNanos = nowNanos;
        }
        long closeEnough = Math.max(head - CLOSE_BEHIND, recentHead.sample(nowNanos, head));
        closeBehind = head > 0 && certified >= closeEnough;
        if (head > 0 && follower.applied() >= closeEnough) {
            reachedHead = true;
            nearHeadAtNanos = nowNanos;
        }
        estimate(nowNanos, Math.max(0, head - follower.applied()));
    }

    /** Once true, it stays true: a witness that fell silent whenever it was behind would halt the venue under load. */
    boolean reachedHead() {
        return reachedHead;
    }

    /** The head is out of reach, and the records before the halt are still to be certified. */
    void onHalted() {
        reachedHead = true;
    }

    boolean current(long nowNanos) {
        return everCertified && closeBehind && nowNanos - certifiedAtNanos < RECENT_NANOS;
    }

    /** How long the core has not been close to the head. */
    long laggingNanos(long nowNanos) {
        return nowNanos - nearHeadAtNanos;
    }

    /** How long something applied has waited with no word of agreement at all. */
    long stalledNanos(long nowNanos) {
        return nowNanos - settledAtNanos;
    }

    /** Ticks keep even an idle venue's sequence moving, so this grows only in a replica that is out of touch. */
    long sinceCertifiedNanos(long nowNanos) {
        return everCertified ? nowNanos - certifiedAtNanos : 0;
    }

    /** -1 while the gap is not closing. */
    long secondsToCatchUp() {
        return secondsToCatchUp;
    }

    private void estimate(long nowNanos, long behind) {
        if (nowNanos - windowStartNanos < RATE_WINDOW_NANOS) {
            return;
        }
        double gainPerSecond = (windowStartBehind - behind) * 1e9 / (nowNanos - windowStartNanos);
        secondsToCatchUp =
                behind <= CLOSE_BEHIND ? 0 : gainPerSecond > 0 ? (long) Math.ceil(behind / gainPerSecond) : -1;
        windowStartNanos = nowNanos;
        windowStartBehind = behind;
    }
}
