package meridian.sequencer.raft;

import java.util.function.BooleanSupplier;
import meridian.sequencer.raft.engine.Guard;
import meridian.sequencer.rejoin.Position;
import meridian.sequencer.rejoin.RejoinGuard;

/**
 * The {@link RejoinGuard}, as the engine sees it.
 *
 * @param foundsAlone whether the member is the only voter of a new cluster, which no peer could vouch for
 */
record EngineGuard(RejoinGuard guard, DiskWatch disk, BooleanSupplier foundsAlone, BooleanSupplier isFenced)
        implements Guard {
    @Override
    public boolean isSurveyed() {
        return guard.isSurveyed();
    }

    @Override
    public boolean mayStand() {
        return (guard.isTrusted() || foundsAlone.getAsBoolean()) && !disk.isStuck() && !isFenced.getAsBoolean();
    }

    @Override
    public long floorTerm() {
        return guard.floorTerm();
    }

    @Override
    public boolean mayVote(long term, Position candidateLast) {
        return guard.mayVote(term, candidateLast);
    }

    @Override
    public Position declaredEnd(Position last) {
        return guard.declaredEnd().orElse(last);
    }

    @Override
    public void onTerm(long term) {
        guard.memory().onTerm(term);
    }

    @Override
    public void onForeignLog() {
        guard.onForeignLog();
    }
}
