package meridian.frontend.orders;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * The sessions that have a request which has waited too long. Each stands in two lines. One is by the age of that
 * request, since in equal turns the busiest sessions would fall ever further behind. The other is in equal turns, since whoever ignores
 * its window always has the oldest request, and must delay nobody but itself. Very many such sessions would still make a round long, so
 * those that are known to be beyond their windows stand in a third line instead, which has what the others leave. In an overload they
 * leave nothing, so it has a small share in any case. The shortest backlog there goes first, which is how a firm gets its cancels through.
 */
final class LateSessions {
    private static final int BY_AGE_PER_BY_TURN = 3;
    private static final int OTHERS_PER_LAST = 7;

    static final class Place {
        private final RequestFlow session;

        private boolean inLineByAge;
        private boolean inLineByTurn;
        private boolean inLastLine;
        private long waitingSinceNanos;
        private int backlog;

        Place(RequestFlow session) {
            this.session = session;
        }

        boolean isTaken() {
            return session.isBeyondWindow() ? inLastLine : inLineByAge && inLineByTurn;
        }
    }

    private final Queue<Place> byAge =
            new PriorityQueue<>((one, other) -> Long.signum(one.waitingSinceNanos - other.waitingSinceNanos));
    private final Queue<Place> byTurn = new ArrayDeque<>();
    private final Queue<Place> last = new PriorityQueue<>(Comparator.comparingInt(place -> place.backlog));

    /** Positive while more than their share of requests have been sent for their age. */
    private int owedToTurns;

    private int owedToLast;

    void join(Place place, long waitingSinceNanos) {
        if (place.session.isBeyondWindow()) {
            place.inLastLine = true;
            place.backlog = place.session.unanswered();
            last.add(place);
            return;
        }
        if (!place.inLineByAge) {
            place.inLineByAge = true;
            place.waitingSinceNanos = waitingSinceNanos;
            byAge.add(place);
        }
        if (!place.inLineByTurn) {
            place.inLineByTurn = true;
            byTurn.add(place);
        }
    }

    boolean isEmpty() {
        return byAge.isEmpty() && byTurn.isEmpty() && last.isEmpty();
    }

    void giveTurn() {
        boolean othersWait = !byAge.isEmpty() || !byTurn.isEmpty();
        if (!othersWait || (owedToLast > 0 && !last.isEmpty())) {
            Place next = last.remove();
            next.inLastLine = false;
            int sent = next.session.takeLateTurn();
            owedToLast = othersWait ? owedToLast - OTHERS_PER_LAST * sent : 0;
        } else {
            int sent = byAge.isEmpty() || (owedToTurns > 0 && !byTurn.isEmpty()) ? giveEqualTurn() : giveTurnToOldest();
            owedToLast = last.isEmpty() ? 0 : owedToLast + sent;
        }
    }

    private int giveEqualTurn() {
        Place next = byTurn.remove();
        next.inLineByTurn = false;
        if (next.session.isBeyondWindow()) {
            next.session.review();
            return 0;
        }
        int sent = next.session.takeLateTurn();
        owedToTurns = byAge.isEmpty() ? 0 : owedToTurns - BY_AGE_PER_BY_TURN * sent;
        return sent;
    }

    private int giveTurnToOldest() {
        Place oldest = byAge.remove();
        oldest.inLineByAge = false;
        if (oldest.session.isBeyondWindow() || oldest.session.hasMovedOnFrom(oldest.waitingSinceNanos)) {
            oldest.session.review();
            return 0;
        }
        int sent = oldest.session.takeLateTurn();
        owedToTurns = byTurn.isEmpty() ? 0 : owedToTurns + sent;
        return sent;
    }
}
