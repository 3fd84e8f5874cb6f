package meridian.gateway;

import java.util.Arrays;
import meridian.delivery.LoginClaim;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Knows without the core when a follower has had all of its account's responses, as it usually has when it asks for the next. A wrong guess
 * only makes a question wait until it falls due, since every answer comes from the core.
 */
final class QuietAccounts {
    /** @param uncounted the account's responses from before this replica began to count */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Account(int[] sessionIds, int uncounted) {}

    private final Int2ObjectHashMap<Account> byFollower = new Int2ObjectHashMap<>();

    /** These may wrap around. They reach as far as the highest session that has been followed. */
    private int[] responsesBySession = new int[0];

    void onResponse(int sessionId) {
        if (sessionId < responsesBySession.length) {
            responsesBySession[sessionId]++;
        }
    }

    /** What the core has said at this place in the output. */
    void onCounted(int follower, int[] sessionIds, long responses) {
        for (int id : sessionIds) {
            if (id >= responsesBySession.length) {
                responsesBySession = Arrays.copyOf(responsesBySession, 2 * Integer.highestOneBit(id));
            }
        }
        byFollower.put(follower, new Account(sessionIds, (int) responses - counted(sessionIds)));
    }

    /** The account's sessions if the claim's first response is the next to come, and otherwise null. */
    int[] sessionsIfQuiet(LoginClaim claim) {
        Account account = byFollower.get(claim.sessionId());
        boolean isQuiet = account != null
                && claim.firstResponse() > 0
                && (int) claim.firstResponse() == account.uncounted() + counted(account.sessionIds()) + 1;
        return isQuiet ? account.sessionIds() : null;
    }

    private int counted(int[] sessionIds) {
        int responses = 0;
        for (int id : sessionIds) {
            responses += responsesBySession[id];
        }
        return responses;
    }
}
