package meridian.operator.office.http;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.operator.cluster.Cluster;
import meridian.operator.office.Clerk;
import meridian.operator.office.Refusal;
import meridian.platform.Daemons;
import meridian.protocol.sbe.SessionKind;

/** The operators' sessions whose passwords callers have shown. The server has no session of its own. */
final class Staff implements AutoCloseable {
    private static final Pattern BASIC = Pattern.compile("(?i:basic) +((?:[A-Za-z0-9+/]{4})*[A-Za-z0-9+/]{2,4})={0,2}");
    private static final Pattern LOGIN = Pattern.compile("([1-9][0-9]{0,5}):([!-~]{1,10})");

    private static final int MOST_PROOFS = 128;
    private static final int MOST_OF_ONE_ADDRESS = 32;
    private static final int MOST_OF_ITS_SESSION = 4;

    private record Login(int sessionId, String password) {}

    private record Proof(Object source, CompletableFuture<Clerk> outcome) {}

    @SuppressWarnings("ArrayRecordComponent") // It is compared in constant time, and never by equals.
    private record Known(byte[] password, Clerk clerk) {
        boolean isOpenedBy(Login login) {
            return MessageDigest.isEqual(password, login.password().getBytes(StandardCharsets.UTF_8))
                    && !clerk.isRefused();
        }
    }

    private final Cluster cluster;
    private final Map<Integer, Known> known = new HashMap<>();
    private final Map<Login, Proof> proofs = new HashMap<>();
    private final ExecutorService provers = Executors.newCachedThreadPool(new Daemons("office-login"));
    private final AtomicLong newestSequence = new AtomicLong();

    Staff(Cluster cluster) {
        this.cluster = cluster;
    }

    /**
     * It never waits. A password that is new to the server is tried at the venue, on threads that known staff do not need.
     *
     * @param authorization the header, or null
     * @param source the caller's address
     */
    synchronized CompletableFuture<Clerk> admit(String authorization, Object source) {
        Login login = parse(authorization);
        Known member = known.get(login.sessionId());
        if (member != null && member.isOpenedBy(login)) {
            return CompletableFuture.completedFuture(member.clerk());
        }
        if (!proofs.containsKey(login)) {
            List<Login> ofSource = proofs.keySet().stream()
                    .filter(other -> proofs.get(other).source().equals(source))
                    .toList();
            long ofSession = ofSource.stream()
                    .filter(other -> other.sessionId() == login.sessionId())
                    .count();
            if (proofs.size() >= MOST_PROOFS
                    || ofSource.size() >= MOST_OF_ONE_ADDRESS
                    || ofSession >= MOST_OF_ITS_SESSION) {
                throw new Refusal(429, "TooManyLogins", "too many new passwords are being checked");
            }
            proofs.put(login, new Proof(source, CompletableFuture.supplyAsync(() -> prove(login), provers)));
        }
        return proofs.get(login).outcome();
    }

    private static Login parse(String authorization) {
        Matcher basic = BASIC.matcher(authorization == null || authorization.length() > 100 ? "" : authorization);
        Matcher login = LOGIN.matcher(
                basic.matches() ? new String(Base64.getDecoder().decode(basic.group(1)), StandardCharsets.UTF_8) : "");
        if (!login.matches()) {
            throw new Refusal(
                    401, "Unauthorized", "give an operator's session and its password, by HTTP's Basic scheme");
        }
        return new Login(Integer.parseInt(login.group(1)), login.group(2));
    }

    private Clerk prove(Login login) {
        try {
            Clerk clerk = proven(login.sessionId(), login.password());
            Known former;
            synchronized (this) {
                former = known.put(
                        login.sessionId(), new Known(login.password().getBytes(StandardCharsets.UTF_8), clerk));
            }
            if (former != null) {
                former.clerk().close();
            }
            return clerk;
        } finally {
            synchronized (this) {
                proofs.remove(login);
            }
        }
    }

    /** After a 401, so that the next request has its password checked afresh. It may wait. */
    void dismiss(Clerk clerk) {
        synchronized (this) {
            known.values().removeIf(member -> member.clerk() == clerk);
        }
        clerk.close();
    }

    private Clerk proven(int sessionId, String password) {
        Clerk clerk = new Clerk(cluster, sessionId, password, newestSequence);
        try {
            if (clerk.query(client -> client.sessionKind(sessionId)) != SessionKind.Operator) {
                throw new Refusal(403, "NotPermitted", "session " + sessionId + " is no operator's");
            }
            return clerk;
        } catch (RuntimeException e) {
            clerk.close();
            throw e;
        }
    }

    @Override
    public synchronized void close() {
        provers.shutdownNow();
        known.values().forEach(member -> member.clerk().close());
    }
}
