package meridian.reference.model;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.sbe.SelfTradeRule;

/** The meetings that matching a fill-or-kill would have, found without changing the book (section 4). */
final class Walk {
    int meetings;

    private final Order incoming;
    private final int mostMeetings;
    private long unfilled;

    Walk(Order incoming, int mostMeetings) {
        this.mostMeetings = mostMeetings;
        this.incoming = incoming;
        unfilled = incoming.open;
        for (BookSide.Level level :
                incoming.instrument.side(Numbers.opposite(incoming.side)).levels()) {
            if (!incoming.crosses(level.first.price) || !getsThrough(level)) {
                break;
            }
        }
    }

    boolean fills() {
        return unfilled <= 0;
    }

    /** Each order gives what it shows. Then each iceberg comes round again, and gives all the rest. */
    private boolean getsThrough(BookSide.Level level) {
        List<Order> refilled = new ArrayList<>();
        for (Order resting = level.first; resting != null; resting = resting.behind) {
            if (!meetsAnother()) {
                return false;
            }
            if (resting.hasLapsed()) {
                continue;
            }
            if (resting.account != incoming.account) {
                unfilled -= resting.shown;
                if (resting.open > resting.shown) {
                    refilled.add(resting);
                }
            } else if (incoming.selfTradeRule != SelfTradeRule.CancelResting) {
                return false;
            }
        }
        for (Order iceberg : refilled) {
            if (!meetsAnother()) {
                return false;
            }
            unfilled -= iceberg.open - iceberg.shown;
        }
        return true;
    }

    private boolean meetsAnother() {
        if (fills() || meetings == mostMeetings) {
            return false;
        }
        meetings++;
        return true;
    }
}
