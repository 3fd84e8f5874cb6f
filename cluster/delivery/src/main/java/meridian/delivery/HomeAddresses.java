package meridian.delivery;

import java.util.HashMap;
import java.util.Map;

/** The address from which each session last showed its password at a clients' port. The port's threads share it. */
public final class HomeAddresses {
    private final Map<Integer, Object> bySession = new HashMap<>();
    private final Map<Object, Integer> sessionsByAddress = new HashMap<>();

    /** One password vouches for one address, however many it is shown from. */
    public synchronized void onAdmitted(Guesses.Attempt attempt) {
        sessionsByAddress.merge(attempt.source(), 1, Integer::sum);
        Object former = bySession.put(attempt.sessionId(), attempt.source());
        if (former != null) {
            sessionsByAddress.compute(former, (address, count) -> count == 1 ? null : count - 1);
        }
    }

    synchronized boolean isHome(Guesses.Attempt attempt) {
        return attempt.source().equals(bySession.get(attempt.sessionId()));
    }

    public synchronized boolean isAnybodysHome(Object source) {
        return sessionsByAddress.containsKey(source);
    }
}
