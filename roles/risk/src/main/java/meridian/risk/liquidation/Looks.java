package meridian.risk.liquidation;

import java.util.function.Consumer;
import java.util.function.Function;
import meridian.core.Core;

/** The liquidator's looks at the core. They overlap, so that it keeps its pace while each waits to be certified. */
final class Looks {
    /** Enough for a certification that takes 40 ms. Beyond that the core has stopped, or the witnesses have. */
    private static final int MOST_UNANSWERED = 64;

    /** The venue admits what the witnesses can apply, so all that a replica spends on looks while it is behind may add to its lag. */
    private static final int TIME_PER_LOOKING_WHILE_BEHIND = 25;

    private final Proposer proposer;
    private int unanswered;
    private long lookedNanos;
    private long restsUntilNanos;

    Looks(Proposer proposer, long nowNanos) {
        this.proposer = proposer;
        restsUntilNanos = nowNanos;
    }

    boolean hasRoom(boolean current, long nowNanos) {
        long spentNanos = proposer.lookedNanos() - lookedNanos;
        lookedNanos += spentNanos;
        long owedNanos = Math.max(0, restsUntilNanos - nowNanos) + TIME_PER_LOOKING_WHILE_BEHIND * spentNanos;
        restsUntilNanos = nowNanos + (current ? 0 : owedNanos);
        return unanswered < MOST_UNANSWERED && restsUntilNanos == nowNanos;
    }

    <T> void ask(Function<Core, T> look, Consumer<T> answer) {
        unanswered++;
        proposer.ask(look, seen -> {
            unanswered--;
            answer.accept(seen);
        });
    }
}
