package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Queue;
import meridian.delivery.Asker;
import meridian.delivery.LoginClaim;
import meridian.delivery.LoginVerdict;
import meridian.delivery.ReplicaPair;
import meridian.delivery.orders.AccountResponses;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.soup.Notice.Code;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2IntCounterMap;

/** The connections that only follow an account. Their logins are not sequenced, so they end nobody else's. */
final class Followers {
    private static final int MOST_OF_AN_ACCOUNT = 64;

    /** What a busy account is sent is gathered for this long. A quiet one's is sent at once. */
    private static final long PACE_NANOS = MILLISECONDS.toNanos(20);

    /** The others keep three places in four. */
    private static final int PLACES_ONE_IN = 4;

    private final ReplicaPair replicas;
    private final long most;
    private final Int2IntCounterMap byAccount = new Int2IntCounterMap(0);
    private final Queue<Follower> resting = new ArrayDeque<>();
    /** In channels' shares of a place. */
    private long size;

    private long nowNanos;

    Followers(ReplicaPair replicas, long placesOfDesk) {
        this.replicas = replicas;
        most = placesOfDesk / PLACES_ONE_IN * SharedConnections.CHANNELS_PER_PLACE;
    }

    /** For a login whose password has been checked. */
    void add(Connection connection, LoginClaim claim, LoginVerdict verdict) {
        if (verdict.kind() != SessionKind.Trader) {
            connection.close(Code.NOT_AUTHORIZED, 0, "only a trader's session has an account to follow");
        } else if (size >= most || byAccount.get(verdict.accountId()) >= MOST_OF_AN_ACCOUNT) {
            connection.close(Code.TRY_AGAIN, 0, "this front end has no place for another follower of this account");
        } else if (!connection.isClosed()) {
            int weight = connection.hasCompany() ? 1 : SharedConnections.CHANNELS_PER_PLACE;
            size += weight;
            byAccount.incrementAndGet(verdict.accountId());
            connection.onFollowing(() -> {
                size -= weight;
                byAccount.decrementAndGet(verdict.accountId());
            });
            new Follower(connection, claim).ask();
        }
    }

    void poll(long cycleNanos) {
        nowNanos = cycleNanos;
        while (!resting.isEmpty() && nowNanos - resting.element().restingSinceNanos >= PACE_NANOS) {
            resting.remove().ask();
        }
    }

    private final class Follower implements Asker {
        private final Connection connection;
        private LoginClaim claim;
        private long restingSinceNanos;

        Follower(Connection connection, LoginClaim claim) {
            this.connection = connection;
            this.claim = claim;
        }

        void ask() {
            if (!isWanted()) {
                return;
            }
            if (connection.hasRoom()) {
                replicas.ask(AccountResponses.TOPIC, claim.encode(), this);
            } else {
                rest();
            }
        }

        private void rest() {
            restingSinceNanos = nowNanos;
            resting.add(this);
        }

        @Override
        public boolean isWanted() {
            return !connection.isClosed();
        }

        @Override
        public long oldestKeptIfRefusal(DirectBuffer answer, int offset) {
            return answer.getLong(offset) == AccountResponses.GONE ? claim.firstResponse() + 1 : 0;
        }

        @Override
        public void onRefused(long oldestKept, boolean byAll) {
            connection.close(
                    Code.GONE, 0, "the account's response " + claim.firstResponse() + " is too old to follow from");
        }

        @Override
        public void onAnswer(DirectBuffer bytes, int offset, int length) {
            AccountResponses answer = AccountResponses.decode(bytes, offset, length);
            if (answer.next() == AccountResponses.NO_ACCESS) {
                connection.close(Code.LOGGED_OUT, 0, "the password has been changed, or the session disabled");
            } else if (isWanted()) {
                if (!connection.accepted()) {
                    connection.accept(
                            answer.timelineId(), claim.firstResponse() == 0 ? answer.next() : claim.firstResponse());
                }
                connection.sendPackets(answer.packets());
                claim = new LoginClaim(claim.sessionId(), claim.password(), answer.next());
                rest();
            }
        }
    }
}
