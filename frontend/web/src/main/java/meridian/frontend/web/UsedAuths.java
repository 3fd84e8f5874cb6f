package meridian.frontend.web;

import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import meridian.client.keys.ApiKey;

/**
 * The address that first used each WebSocket {@code auth}, for as long as that can be valid. An auth signs nothing but its expiry, so two honest
 * connections can have the same one, but those come from one address. None is forgotten early. For any thread.
 */
final class UsedAuths {
    static final int MOST_PER_KEY = 1_024;

    private record FirstUse(ApiKey key, String address, long nanos, AuthWitnesses.Verdict elsewhere) {}

    private final long lifeNanos;
    private final AuthWitnesses witnesses;

    /** By signature, oldest first. */
    private final Map<String, FirstUse> uses = new LinkedHashMap<>();

    private final Map<ApiKey, Integer> counts = new HashMap<>();

    UsedAuths(long lifeNanos, AuthWitnesses witnesses) {
        this.witnesses = witnesses;
        this.lifeNanos = lifeNanos;
    }

    /** Refuses a copy from another address, and a new auth of a key that has had its share. Returns what is known of its use at other servers. */
    synchronized AuthWitnesses.Verdict use(ApiKey key, String signature, String address, long nowNanos) {
        forgetExpired(nowNanos);
        FirstUse first = uses.get(signature);
        if (first == null) {
            if (counts.getOrDefault(key, 0) >= MOST_PER_KEY) {
                throw Refusal.tooMany("a key may send " + MOST_PER_KEY + " different auths a minute");
            }
            counts.merge(key, 1, Integer::sum);
            first = new FirstUse(key, address, nowNanos, witnesses.ask(key, signature, address));
            uses.put(signature, first);
        } else if (!first.address().equals(address)) {
            throw Refusal.copiedAuth();
        }
        return first.elsewhere();
    }

    private void forgetExpired(long nowNanos) {
        for (Iterator<FirstUse> oldest = uses.values().iterator(); oldest.hasNext(); oldest.remove()) {
            FirstUse use = oldest.next();
            if (nowNanos - use.nanos() <= lifeNanos) {
                return;
            }
            counts.compute(use.key(), (key, count) -> count == 1 ? null : count - 1);
        }
    }
}
