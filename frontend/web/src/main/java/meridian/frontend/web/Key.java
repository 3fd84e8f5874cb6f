package meridian.frontend.web;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import meridian.client.keys.ApiKey;
import meridian.client.keys.MasterKey;
import meridian.client.query.AccountStatement;
import meridian.client.query.GuestQueries;
import org.agrona.collections.Long2LongHashMap;

/** An API key. Only the venue knows whether it has been revoked, so all that it asks for is done under its own session. For any thread. */
final class Key {
    private static final String ALGORITHM = "HmacSHA256";

    final OrderLookUps lookUps = new OrderLookUps();

    /** It belongs to the key's {@link #home}, and is null while the key does not trade. */
    KeySessions.Open open;

    private final Caller share;
    private final ApiKey name;
    private final String password;
    private final Mac signer;
    private final Long2LongHashMap toldByTimeline = new Long2LongHashMap(-1);
    private volatile LossNotice loss = LossNotice.none();
    private volatile int accountId;
    private volatile boolean isLoggedIn;
    private volatile boolean isAdmitted;
    private volatile Ids ids;
    private ServerThread home;

    Key(ApiKey name, MasterKey master, int ordersPerSecond) {
        this.name = name;
        String secret = master.secretOf(name);
        password = ApiKey.password(secret);
        share = new Caller("a key", ordersPerSecond, KeyQueries.MOST_WAITING);
        try {
            signer = Mac.getInstance(ALGORITHM);
            signer.init(new SecretKeySpec(secret.getBytes(StandardCharsets.US_ASCII), ALGORITHM));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** @param signature in small hexadecimal digits */
    synchronized boolean hasSigned(String prefix, byte[] payload, String signature) {
        signer.update(prefix.getBytes(StandardCharsets.UTF_8));
        String right = HexFormat.of().formatHex(signer.doFinal(payload));
        return MessageDigest.isEqual(
                right.getBytes(StandardCharsets.UTF_8), signature.getBytes(StandardCharsets.UTF_8));
    }

    /** Before any other thread sees it. */
    Key settledOn(ServerThread thread) {
        home = thread;
        return this;
    }

    /** The thread that has its session and its stream. */
    ServerThread home() {
        return home;
    }

    ApiKey name() {
        return name;
    }

    int sessionId() {
        return name.sessionId();
    }

    String password() {
        return password;
    }

    int accountId(GuestQueries venue) {
        if (accountId == 0) {
            accountId = venue.account(0).accountId();
        }
        return accountId;
    }

    /** Whose share its reads take: its account's, or its own until that is known. */
    int owner() {
        return accountId != 0 ? accountId : -sessionId();
    }

    /** Two reads may learn of a timeline at once, and the second must not begin its notice afresh. */
    synchronized void onTimeline(Ids ownIds, LossNotice notice) {
        if (ids != null && ids.timelines().present() == ownIds.timelines().present()) {
            return;
        }
        loss = notice; // First, since orders go out as soon as the IDs are known.
        ids = ownIds;
    }

    /** It is up to date once the key's IDs are known. */
    LossNotice loss() {
        return loss;
    }

    Optional<Ids> knownIds(Markets markets) {
        Ids anybodys = markets.ids();
        return anybodys.timelines().all().size() <= 1
                ? Optional.of(anybodys)
                : Optional.ofNullable(ids)
                        .filter(own -> markets.areOf(own.timelines().present()));
    }

    /** Whatever it reads from this server afterwards reflects that record. */
    synchronized void onTold(long timeline, long sequence) {
        toldByTimeline.put(timeline, Math.max(sequence, toldThrough(timeline)));
    }

    synchronized long toldThrough(long timeline) {
        return Math.max(0, toldByTimeline.get(timeline));
    }

    /** For an answer that shows the account, or anything that this client has been told before. */
    AccountStatement shownAccount(GuestQueries venue) {
        AccountStatement account = venue.account(0);
        onTold(venue.timeline(), account.sequence());
        return account;
    }

    <T> CompletableFuture<T> askHistory(Supplier<T> question, Executor threads) {
        return share.askHistory(question, threads);
    }

    /** Its orders have an allowance of their own while the venue admits it. A revoked key can still sign, and has only its address's. */
    Caller payer(Caller address) {
        return isAdmitted ? share : address;
    }

    void setAdmitted(boolean admitted) {
        isAdmitted = admitted;
    }

    /** Whether this server has its login for orders. */
    boolean isLoggedIn() {
        return isLoggedIn;
    }

    void setLoggedIn(boolean loggedIn) {
        isLoggedIn = loggedIn;
    }
}
