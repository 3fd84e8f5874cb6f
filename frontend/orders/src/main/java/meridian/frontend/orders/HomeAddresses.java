package meridian.frontend.orders;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The address from which each session last showed this front end its password. The desks share it. */
final class HomeAddresses {
    private final Map<Integer, Object> bySession = new ConcurrentHashMap<>();

    void onAdmitted(LoginAttempt attempt) {
        bySession.put(attempt.sessionId(), attempt.source());
    }

    boolean isFromHome(LoginAttempt attempt) {
        return attempt.source().equals(bySession.get(attempt.sessionId()));
    }
}
