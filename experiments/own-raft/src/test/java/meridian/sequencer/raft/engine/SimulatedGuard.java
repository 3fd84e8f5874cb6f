package meridian.sequencer.raft.engine;

import java.util.Collection;
import java.util.EnumSet;
import java.util.Set;
import meridian.sequencer.peer.Lives;
import meridian.sequencer.rejoin.Position;
import meridian.sequencer.rejoin.RejoinGuard;
import meridian.sequencer.rejoin.Report;
import meridian.sequencer.rejoin.Report.Flag;

/** The product's {@link RejoinGuard}, in a venue whose relays know nothing more than its sequencers. It stands in for the boot's memory. */
final class SimulatedGuard implements Guard {
    final RejoinGuard rejoin;
    private long highestTerm;
    private long resumedTerm;

    SimulatedGuard(boolean founding) {
        rejoin = new RejoinGuard(founding);
    }

    /** Only the process has ended. */
    void resume() {
        resumedTerm = highestTerm;
    }

    void consider(Report own, Collection<Report> peers) {
        rejoin.consider(own, peers);
    }

    Report report(int id, Raft raft, LogStore log, Lives lives) {
        Set<Flag> flags = EnumSet.noneOf(Flag.class);
        setIf(flags, Flag.SURVEYED, rejoin.isSurveyed());
        setIf(flags, Flag.TRUSTED, rejoin.isTrusted());
        setIf(flags, Flag.LOST_DATA, rejoin.hasLostData());
        setIf(flags, Flag.FOUNDER, rejoin.isFounder());
        setIf(flags, Flag.LEADS, raft.leads());
        return new Report(id, Math.max(raft.term(), floorTerm()), log.last(), log.members(), flags, 0, 0, 0, 0, lives);
    }

    private static void setIf(Set<Flag> flags, Flag flag, boolean holds) {
        if (holds) {
            flags.add(flag);
        }
    }

    @Override
    public boolean isSurveyed() {
        return rejoin.isSurveyed();
    }

    @Override
    public boolean mayStand() {
        return rejoin.isTrusted();
    }

    @Override
    public long floorTerm() {
        return Math.max(rejoin.floorTerm(), resumedTerm);
    }

    @Override
    public boolean mayVote(long term, Position candidateLast) {
        return term > resumedTerm && rejoin.mayVote(term, candidateLast);
    }

    @Override
    public Position declaredEnd(Position last) {
        return rejoin.declaredEnd().orElse(last);
    }

    @Override
    public void onTerm(long term) {
        highestTerm = Math.max(highestTerm, term);
    }

    @Override
    public void onForeignLog() {
        throw new AssertionError("a log of this history is taken for a foreign one");
    }
}
