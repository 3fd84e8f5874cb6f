package meridian.operator.office;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import meridian.client.Response;
import meridian.client.keys.ApiKey;
import meridian.client.keys.MasterKey;
import meridian.client.query.SessionTerms;
import meridian.client.query.VenueTimelines.Timeline;
import meridian.protocol.ReferenceText;
import meridian.protocol.sbe.RejectReason;

/**
 * Opens accounts and API keys, and chooses their IDs. The venue itself remembers each request: the hash of its idempotency key is the
 * API key's number, and fixes the order in which sessions' IDs are tried for it. A repeat therefore meets the key that it has made
 * before it meets a free ID, on whichever server (journal/1141).
 */
public final class Members {
    /** Staff number other sessions themselves. */
    private static final int FIRST_SESSION_ID = 10_001;

    private static final int SESSION_IDS = 999_999 - FIRST_SESSION_ID + 1;

    /** The venue needs memory for every number up to the highest ID, so IDs come from a range that doubles as it fills. */
    private static final int FIRST_RANGE = 4_096;

    private static final int TRIES_PER_RANGE = 3;
    private static final int MOST_TRIES = 1_000;

    public record Terms(boolean readOnly, int ordersPerSecond, int burst) {}

    public record Issued(ApiKey key, String secret, int accountId, boolean isRevoked, boolean isNew) {}

    private final MasterKey master;
    private final int holdingAccountId;
    private volatile String answeredLoss = "";

    public Members(MasterKey master, int holdingAccountId) {
        this.holdingAccountId = holdingAccountId;
        this.master = master;
    }

    /** If it is interrupted, it can leave an empty account that has no session and that nobody is told of. */
    public Issued openAccount(Clerk clerk, String idempotencyKey, NewAccount account, Terms terms) {
        List<Timeline> losses = clerk.losses();
        String request = dated(clerk, "account " + idempotencyKey, losses);
        return issue(clerk, request, () -> openUnusedAccount(clerk, account, losses), terms);
    }

    /** After a loss of records, only the caller knows which numbers have been given out. An API key that nobody has marks that it has said. */
    public void goOnAbove(Clerk clerk, int highestGiven) {
        NewAccount empty = new NewAccount(0, 0, 1, 0);
        IntSupplier next = () -> openNextAccount(clerk, empty, highestGiven);
        int opened = clerk.highestAccountId() <= highestGiven ? next.getAsInt() : 0;
        newest(clerk.losses())
                .ifPresent(mark -> issue(clerk, mark, opened == 0 ? next : () -> opened, new Terms(true, 1, 1)));
    }

    private int openUnusedAccount(Clerk clerk, NewAccount account, List<Timeline> losses) {
        Optional<String> loss = newest(losses).filter(mark -> !mark.equals(answeredLoss));
        if (loss.isPresent()) {
            if (!hasIssued(clerk, loss.get())) {
                throw new Refusal(
                        410,
                        "HistoryLost",
                        "the venue has lost records, so the next number may be a lost customer's."
                                + " Name the highest that you have been given, with POST /v1/account-numbers");
            }
            answeredLoss = loss.get();
        }
        return openNextAccount(clerk, account, 0);
    }

    /** As the request for the key that marks it. */
    private static Optional<String> newest(List<Timeline> losses) {
        return losses.stream().reduce((earlier, later) -> later).map(timeline -> "loss " + timeline.name());
    }

    private static boolean hasIssued(Clerk clerk, String request) {
        long nonce = nonceOf(request);
        return sessionIds(nonce)
                .mapToObj(clerk::session)
                .takeWhile(Optional::isPresent)
                .anyMatch(there -> there.orElseThrow().key().nonce() == nonce);
    }

    /** A key that was lost may have leaked and been revoked, so its request makes another after the loss. No idempotency key has a tab. */
    private static String dated(Clerk clerk, String request, List<Timeline> losses) {
        String dated = request;
        for (Timeline loss : losses) {
            if (hasIssued(clerk, dated)) {
                break;
            }
            dated = request + "\t" + loss.name();
        }
        return dated;
    }

    public Issued openKey(Clerk clerk, String idempotencyKey, int accountId, Terms terms) {
        String request = dated(clerk, "key " + accountId + " " + idempotencyKey, clerk.losses());
        return issue(clerk, request, () -> accountId, terms);
    }

    private Issued issue(Clerk clerk, String request, IntSupplier account, Terms terms) {
        long nonce = nonceOf(request);
        int accountId = 0;
        for (PrimitiveIterator.OfInt ids = sessionIds(nonce).iterator(); ids.hasNext(); ) {
            ApiKey key = new ApiKey(ids.nextInt(), nonce);
            Optional<SessionTerms> there = clerk.session(key.sessionId());
            if (there.isEmpty()) {
                accountId = accountId != 0 ? accountId : account.getAsInt();
                if (open(clerk, key, accountId, terms)) {
                    return new Issued(key, master.secretOf(key), accountId, false, true);
                }
                there = clerk.session(key.sessionId());
            }
            if (there.orElseThrow(() -> Refusal.unavailable("the venue has lost records"))
                    .key()
                    .equals(key)) {
                return repeat(clerk, there.get(), terms);
            }
        }
        throw new Refusal(422, RejectReason.VenueFull.name(), "nearly all IDs of sessions are taken");
    }

    private Issued repeat(Clerk clerk, SessionTerms session, Terms terms) {
        // It opens nothing, but the venue thereby checks that this member of staff may have the secret.
        open(clerk, session.key(), session.accountId(), terms);
        if (session.readOnly() != terms.readOnly()) {
            throw new Refusal(409, "KeyConflict", "this idempotency key has made an API key with other rights");
        }
        return new Issued(
                session.key(), master.secretOf(session.key()), session.accountId(), session.disabled(), false);
    }

    /** Returns false if the session's ID is taken. */
    private boolean open(Clerk clerk, ApiKey key, int accountId, Terms terms) {
        Optional<Response.Rejected> rejection = clerk.attempt(operator -> operator.openApiKey(
                key, master.secretOf(key), accountId, terms.readOnly(), terms.ordersPerSecond(), terms.burst()));
        if (rejection.isPresent() && rejection.get().reason() != RejectReason.AlreadyExists) {
            throw clerk.refusal(rejection.get());
        }
        return rejection.isEmpty();
    }

    static long nonceOf(String request) {
        return hash(request) | 1;
    }

    /** This order must never change, or a repeat would miss the key that an earlier release has made. */
    static IntStream sessionIds(long nonce) {
        return IntStream.range(0, MOST_TRIES).map(attempt -> {
            int range = Math.min(SESSION_IDS, FIRST_RANGE << Math.min(attempt / TRIES_PER_RANGE, 8));
            return FIRST_SESSION_ID + Math.floorMod(hash(nonce + " " + attempt), range);
        });
    }

    private static long hash(String text) {
        return ReferenceText.number("office " + text);
    }

    /** One at a time, since all would choose the same ID. */
    private synchronized int openNextAccount(Clerk clerk, NewAccount account, int above) {
        for (int attempt = 0; attempt < MOST_TRIES; attempt++) {
            // The holding account may be yet to be opened.
            int highest = Math.max(Math.max(above, holdingAccountId), clerk.highestAccountId());
            int accountId = highest < NewAccount.HIGHEST_ID
                    ? highest + 1
                    : ThreadLocalRandom.current().nextInt(1, NewAccount.HIGHEST_ID);
            if (accountId != holdingAccountId && clerk.carryOut(account.withId(accountId))) {
                return accountId;
            }
        }
        throw new Refusal(422, RejectReason.VenueFull.name(), "nearly all IDs of accounts are taken");
    }

    public static String rights(boolean readOnly) {
        return readOnly ? "read" : "trade";
    }

    public static ObjectNode toJson(ApiKey key, int accountId, boolean readOnly) {
        return JsonNodeFactory.instance
                .objectNode()
                .put("key", key.toString())
                .put("account", accountId)
                .put("rights", rights(readOnly))
                .put("session", key.sessionId());
    }

    public static ArrayNode toJson(List<SessionTerms> keys) {
        ArrayNode all = JsonNodeFactory.instance.arrayNode();
        keys.forEach(key -> all.add(toJson(key.key(), key.accountId(), key.readOnly())
                .put("ordersPerSecond", key.ordersPerSecond())
                .put("revoked", key.disabled())));
        return all;
    }

    public static void revoke(Clerk clerk, ApiKey key) {
        // A slip of the hand must not disable somebody else's session.
        if (key.nonce() == 0
                || clerk.session(key.sessionId())
                        .filter(session -> session.key().equals(key))
                        .isEmpty()) {
            throw Refusal.notFound("there is no key " + key);
        }
        Optional<Response.Rejected> rejection =
                clerk.attempt(operator -> operator.disableSession(key.sessionId(), true));
        if (rejection.isPresent()) {
            throw clerk.refusal(rejection.get());
        }
    }
}
