package meridian.frontend.common;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import meridian.platform.net.Groups;

/**
 * Who first used each token. The web servers tell every port, and so share a memory of signatures that needs neither a leader nor a replica
 * (journal/1460). When it is full, the account that has most forgets the oldest of its largest share, so a flood displaces only itself. For any thread.
 */
final class FirstUses {
    /** A signature is valid for a minute, by the clock of each server. */
    static final long LIFE_NANOS = TimeUnit.MINUTES.toNanos(2);

    private record Use(long token, long user, Owner owner, int share, long nanos) {}

    private static final class Owner {
        final int id;
        final Groups<Integer, Use> uses = new Groups<>();

        Owner(int id) {
            this.id = id;
        }
    }

    private final int capacity;

    /** Oldest first. */
    private final Map<Long, Use> byToken = new LinkedHashMap<>();

    private final Map<Integer, Owner> owners = new HashMap<>();
    private final TreeSet<Owner> bySize = new TreeSet<>(
            Comparator.<Owner>comparingInt(owner -> owner.uses.size()).thenComparingInt(owner -> owner.id));

    FirstUses(int capacity) {
        this.capacity = capacity;
    }

    /** Returns false if another user has been first. */
    synchronized boolean use(long token, long user, int ownerId, int share, long nowNanos) {
        while (!byToken.isEmpty() && nowNanos - oldest().nanos() > LIFE_NANOS) {
            forget(oldest());
        }
        Use first = byToken.get(token);
        if (first != null) {
            return first.user() == user;
        }
        if (byToken.size() >= capacity) {
            forget(bySize.last().uses.oldestOfLargest());
        }
        Owner owner = owners.computeIfAbsent(ownerId, Owner::new);
        Use use = new Use(token, user, owner, share, nowNanos);
        byToken.put(token, use);
        bySize.remove(owner);
        owner.uses.add(share, use);
        bySize.add(owner);
        return true;
    }

    private Use oldest() {
        return byToken.values().iterator().next();
    }

    private void forget(Use use) {
        Owner owner = use.owner();
        byToken.remove(use.token());
        bySize.remove(owner);
        owner.uses.remove(use.share(), use);
        if (owner.uses.size() == 0) {
            owners.remove(owner.id);
        } else {
            bySize.add(owner);
        }
    }
}
