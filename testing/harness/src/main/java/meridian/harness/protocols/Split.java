package meridian.harness.protocols;

import java.util.List;
import java.util.stream.IntStream;
import meridian.harness.traffic.Market;
import meridian.harness.traffic.OfflinePositions;
import meridian.harness.workload.Protocols;
import meridian.harness.workload.Workload;

/**
 * Divides a workload among the protocols. The traders of the web and then of FIX are numbered from 0, and each has an account of its own.
 * Their sessions and accounts follow all those of the binary part.
 */
public final class Split {
    /** Under a process's 20,000 open files. */
    private static final int MOST_SOCKETS = 16_000;

    private static final int RATE_PER_SCHEDULE = 25_000;
    private static final int RATE_PER_SERVER = 100_000;

    /** That takes about a quarter of a processor, and on a full machine no thread gets more than half of one (journal/1830). */
    private static final int RATE_PER_THREAD = 4_500;

    private static final int MOST_THREADS = 16;

    public final Workload whole;
    public final Workload binary;
    public final int webTraders;
    public final int fixTraders;

    private final Protocols shares;
    private final int firstSessionId;

    public Split(Workload whole) {
        this.whole = whole;
        shares = whole.protocols();
        webTraders = (int) Math.ceil(whole.sessions() * shares.webSessions());
        fixTraders = (int) Math.ceil(whole.sessions() * shares.fixSessions());
        binary = traders() == 0
                ? whole
                : whole.part(whole.sessions() - traders(), 1 - shares.webRequests() - shares.fixRequests());
        firstSessionId = Market.sessionId(binary.sessions() + new OfflinePositions(binary).holders());
    }

    public int traders() {
        return webTraders + fixTraders;
    }

    /** For drawing their schedule. */
    public Workload web() {
        return whole.partWithoutMakers(webTraders, shares.webRequests());
    }

    public Workload fix() {
        return whole.partWithoutMakers(fixTraders, shares.fixRequests());
    }

    /** A REST connection carries one request at a time, so those that send least use it. */
    public Protocol protocolOf(int trader) {
        if (trader >= webTraders) {
            return Protocol.FIX;
        }
        return trader < webTraders * (1 - shares.restSessions()) ? Protocol.WEBSOCKET : Protocol.REST;
    }

    public int sessionId(int trader) {
        return firstSessionId + trader;
    }

    /** It is below 0, or from {@link #traders} on, for any other session. */
    int traderOf(int sessionId) {
        return sessionId - firstSessionId;
    }

    int accountId(int trader) {
        return binary.accounts() + 1 + trader;
    }

    /** The web servers share a session, which belongs to the account after the last trader's. */
    int serversSessionId() {
        return sessionId(traders());
    }

    public List<Integer> sessionIds() {
        return IntStream.range(0, traders()).mapToObj(this::sessionId).toList();
    }

    int webServers() {
        return needed(webTraders, MOST_SOCKETS, shares.webRequests(), RATE_PER_SERVER);
    }

    /** For each of them. With more, each would make smaller batches. */
    int webThreads() {
        return Math.max(2, threadsFor(shares.webRequests() / webServers()));
    }

    /** For each of so many front ends. */
    public int fixThreads(int frontEnds) {
        return threadsFor(shares.fixRequests() / frontEnds);
    }

    /** The traffic depends on this number. */
    public int schedules() {
        return needed(traders(), MOST_SOCKETS / 2, shares.webRequests() + shares.fixRequests(), RATE_PER_SCHEDULE);
    }

    /** A busy schedule gets two threads. */
    public int loadShares() {
        double each = (shares.webRequests() + shares.fixRequests()) / Math.max(1, schedules());
        boolean bothHaveTraders = traders() >= MOST_SOCKETS / 2;
        return bothHaveTraders && threadsFor(each) > 1 ? 2 * schedules() : schedules();
    }

    private int threadsFor(double shareOfRate) {
        return needed(MOST_THREADS, MOST_THREADS, shareOfRate, RATE_PER_THREAD);
    }

    /** As many as its open files allow. */
    public int sharesPerLoadProcess() {
        return MOST_SOCKETS / (traders() / Math.max(1, loadShares()) + 1);
    }

    private int needed(int sockets, int socketsEach, double shareOfRate, int rateEach) {
        return (int) Math.min(
                sockets,
                Math.ceil(Math.max((double) sockets / socketsEach, whole.highestRate() * shareOfRate / rateEach)));
    }
}
