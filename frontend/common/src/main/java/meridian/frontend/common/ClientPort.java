package meridian.frontend.common;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import meridian.delivery.DeliveryStatus;
import meridian.delivery.Guesses;
import meridian.delivery.HomeAddresses;
import meridian.delivery.LoginVerdict;
import meridian.platform.Admin;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.platform.net.Wire;
import meridian.protocol.sbe.SessionKind;
import org.agrona.collections.Int2IntCounterMap;

/** A front end's port for the clients of one role, and the places on it, which all of the role's threads share. */
public final class ClientPort {
    /** About 50 MB when it is full. */
    private static final int MOST_FIRST_USES = 100_000;

    final Node node;
    final NodeRole role;
    final Wire wire;
    final DeliveryStatus delivery;
    final HomeAddresses homes = new HomeAddresses();
    final Guesses guesses = new Guesses(homes);
    final FirstUses firstUses = new FirstUses(MOST_FIRST_USES);

    final AtomicLong replayed = new AtomicLong();

    private final int maxClients;
    private final int maxPerAccount;
    private final Int2IntCounterMap placesByOwner = new Int2IntCounterMap(0);
    private final List<FrontEnd> threads = new CopyOnWriteArrayList<>();
    private final AtomicLong clients = new AtomicLong();
    private final AtomicLong slowClients = new AtomicLong();

    public ClientPort(Node node, NodeRole role, Wire wire, DeliveryStatus delivery, int maxClients, int maxPerAccount) {
        this.node = node;
        this.role = role;
        this.wire = wire;
        this.delivery = delivery;
        this.maxClients = maxClients;
        this.maxPerAccount = maxPerAccount;
        Admin admin = node.admin();
        admin.gauge(role.label() + "_clients", "Clients that are logged in", clients::get);
        admin.counter(role.label() + "_slow_clients_dropped", "Clients dropped for not reading", slowClients::get);
        admin.gauge(
                role.label() + "_lag_ms",
                "At most how far its slowest thread is behind the venue",
                () -> TimeUnit.NANOSECONDS.toMillis(
                        threads.stream().mapToLong(FrontEnd::lagNanos).max().orElse(0)));
        admin.counter(
                role.label() + "_messages_replayed", "Messages that it has asked replicas for again", replayed::get);
        admin.readiness(role.label(), this::whyNotReady);
    }

    /** Returns the number of threads that were there before. */
    int add(FrontEnd thread) {
        threads.add(thread);
        return threads.size() - 1;
    }

    /**
     * Counts one more connection of the session's account. Returns why it cannot, or null.
     *
     * @param isOwed whether the account's own limit does not apply
     */
    synchronized String takePlace(int sessionId, LoginVerdict session, boolean isOwed) {
        if (!isOwed && placesByOwner.get(owner(sessionId, session)) >= maxPerAccount) {
            return (session.kind() == SessionKind.Trader ? "this account has " : "this session has ") + maxPerAccount
                    + " connections here already";
        }
        // An operator must get in to halt a market. Only she can open such sessions, and each has its own limit.
        if (clients.get() >= maxClients && session.kind() != SessionKind.Operator) {
            return "this front end is full; use another";
        }
        placesByOwner.incrementAndGet(owner(sessionId, session));
        clients.incrementAndGet();
        return null;
    }

    synchronized void leavePlace(int sessionId, LoginVerdict session) {
        placesByOwner.decrementAndGet(owner(sessionId, session));
        clients.decrementAndGet();
    }

    int freePlacesPerThread() {
        return (int) (maxClients - clients.get()) / threads.size();
    }

    void countSlowClient() {
        slowClients.incrementAndGet();
    }

    private Optional<String> whyNotReady() {
        return !threads.isEmpty() && threads.stream().allMatch(FrontEnd::isServing)
                ? Optional.empty()
                : Optional.of("no " + role.behind().label() + " replica keeps it up to date");
    }

    /** Only a trader has an account. Any other session is counted by itself. */
    static int owner(int sessionId, LoginVerdict session) {
        return session.kind() == SessionKind.Trader ? session.accountId() : -sessionId;
    }
}
