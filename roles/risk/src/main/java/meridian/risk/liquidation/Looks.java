package meridian.risk.liquidation;

import java.util.function.Consumer;
import java.util.function.Function;
import meridian.core.Core;

/** The liquidator's looks at the core. They overlap, so that it keeps its pace while each waits to be certified. */
final class Looks {
    /** Enough for a certification that takes 40 ms. Beyond that the core has stopped, or the witnesses have. */
    private static final int MOST_UNANSWERED = 64;

    private final Proposer proposer;
    private int unanswered;

    Looks(Proposer proposer) {
        this.proposer = proposer;
    }

    boolean hasRoom() {
        return unanswered < MOST_UNANSWERED;
    }

    <T> void ask(Function<Core, T> look, Consumer<T> answer) {
        unanswered++;
        proposer.ask(look, seen -> {
            unanswered--;
            answer.accept(seen);
        });
    }
}
