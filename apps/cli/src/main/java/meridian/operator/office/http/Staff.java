package meridian.operator.office.http;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.operator.cluster.Cluster;
import meridian.operator.office.Clerk;
import meridian.operator.office.Refusal;
import meridian.protocol.sbe.SessionKind;

/** The operators' sessions whose passwords callers have shown. The server has no session of its own. */
final class Staff implements AutoCloseable {
    private static final Pattern BASIC = Pattern.compile("(?i:basic) +((?:[A-Za-z0-9+/]{4})*[A-Za-z0-9+/]{2,4})={0,2}");
    private static final Pattern LOGIN = Pattern.compile("([1-9][0-9]{0,5}):([!-~]{1,10})");

    @SuppressWarnings("ArrayRecordComponent") // It is compared in constant time, and never by equals.
    private record Known(byte[] password, Clerk clerk) {
        boolean isOpenedBy(byte[] shown) {
            return MessageDigest.isEqual(password, shown) && !clerk.isRefused();
        }
    }

    private final Cluster cluster;
    private final Map<Integer, Known> known = new ConcurrentHashMap<>();
    private final AtomicLong newestSequence = new AtomicLong();

    Staff(Cluster cluster) {
        this.cluster = cluster;
    }

    /** @param authorization the header, or null */
    <T> T as(String authorization, Function<Clerk, T> work) {
        Known member = admit(authorization);
        try {
            return work.apply(member.clerk());
        } catch (Refusal e) {
            if (e.httpStatus == 401 && known.remove(member.clerk().sessionId(), member)) {
                member.clerk().close();
            }
            throw e;
        }
    }

    private Known admit(String authorization) {
        Matcher basic = BASIC.matcher(authorization == null || authorization.length() > 100 ? "" : authorization);
        Matcher login = LOGIN.matcher(
                basic.matches() ? new String(Base64.getDecoder().decode(basic.group(1)), StandardCharsets.UTF_8) : "");
        if (!login.matches()) {
            throw new Refusal(
                    401, "Unauthorized", "give an operator's session and its password, by HTTP's Basic scheme");
        }
        int sessionId = Integer.parseInt(login.group(1));
        byte[] password = login.group(2).getBytes(StandardCharsets.UTF_8);
        Known member = known.get(sessionId);
        if (member != null && member.isOpenedBy(password)) {
            return member;
        }
        Known fresh = new Known(password, proven(sessionId, login.group(2)));
        synchronized (known) {
            member = known.get(sessionId);
            if (member == null || !member.isOpenedBy(password)) {
                known.put(sessionId, fresh);
            } else {
                fresh.clerk().close();
                return member;
            }
        }
        if (member != null) {
            member.clerk().close();
        }
        return fresh;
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
    public void close() {
        known.values().forEach(member -> member.clerk().close());
    }
}
