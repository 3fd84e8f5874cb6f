package meridian.replica.host;

import meridian.core.Core;
import meridian.platform.net.Network;
import meridian.replica.output.OutputRing;

/** All that passes between one core and one role: output one way, looks both ways, and the means to wake the role's thread. */
public final class RoleLine {
    private final Standing standing;
    private final OutputRing ring;
    private final Network roleThread;

    /** Null while the role is closed. Each opening has its own, so no role gets its predecessor's answers. */
    private volatile Looks<Core> looks;

    private volatile long openedAfter;
    private volatile Pace pace = Pace.ATTENTIVE;
    private volatile boolean takesUncertified;
    private volatile boolean isAhead;

    /** Belongs to the {@link LookBudget}. */
    long lookedNanos;

    RoleLine(Standing standing, OutputRing ring, Network roleThread) {
        this.standing = standing;
        this.ring = ring;
        this.roleThread = roleThread;
    }

    public OutputRing ring() {
        return ring;
    }

    /** For the core's thread, like {@link #takeOneLook}. */
    boolean hasLooks() {
        Looks<Core> open = looks;
        return open != null && open.hasQuestions();
    }

    /** False if none was waiting. */
    boolean takeOneLook(Core core) {
        Looks<Core> open = looks;
        if (open == null || !open.takeOne(core, core.sequence(), core.timeNanos())) {
            return false;
        }
        if (standing.certified() >= core.sequence()) {
            roleThread.wakeUp();
        }
        return true;
    }

    /** For the thread that publishes, like the next. Returns whether output still waits for the role to make room. */
    public boolean refill() {
        if (!ring.overflows()) {
            return false;
        }
        if (isServing()) {
            ring.refill();
        } else {
            ring.dropOverflow();
        }
        roleThread.wakeUp();
        return ring.overflows();
    }

    /** A role that is closed has output to skip whether or not any is certified. */
    public void onApplied() {
        if (looks == null ? ring.isFillingUp() : pace != Pace.BATCHING && ring.hasUntaken() && runsAhead()) {
            roleThread.wakeUp();
        }
    }

    /** For any thread. Whether the role would take what has been applied just now, certified or not. */
    public boolean runsAhead() {
        return takesUncertified && standing.attestable() > 0;
    }

    /** Once more has been certified. */
    public void onCertified() {
        Looks<Core> open = looks;
        if (open == null || (pace == Pace.BATCHING && !ring.isFillingUp())) {
            return;
        }
        if (pace == Pace.ASLEEP || isAhead || ring.hasUntaken() || open.nextAnswer() != null) {
            roleThread.wakeUp();
        }
    }

    /** For any thread. Whether the role is open, and has missed nothing. */
    public boolean isServing() {
        return looks != null && ring.lostThrough() <= openedAfter;
    }

    /** The role's thread must say so before it reads how far the output is certified, or it could miss the news. */
    void setPace(Pace newPace) {
        if (pace != newPace) {
            pace = newPace;
        }
    }

    /** Whether the role takes output that is not certified, and whether it has some, so that its front ends may be waiting for proof. */
    void setAhead(boolean takesIt, boolean hasSome) {
        takesUncertified = takesIt;
        isAhead = hasSome;
    }

    Pace pace() {
        return pace;
    }

    void onOpened(long afterSequence, Looks<Core> itsLooks) {
        openedAfter = afterSequence;
        looks = itsLooks;
    }

    void onClosed() {
        looks = null;
    }

    Standing standing() {
        return standing;
    }
}
