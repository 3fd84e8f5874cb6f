package meridian.operator.office;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Optional;
import java.util.PrimitiveIterator;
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
    private final AccountNumbers numbers;
    private volatile String answeredLoss = "";

    public Members(MasterKey master, int holdingAccountId) {
        this.numbers = new AccountNumbers(holdingAccountId);
        this.master = master;
    }

    /** If it is interrupted, it can leave an empty account that has no session and that nobody is told of. */
    public Issued openAccount(Errand errand, String idempotencyKey, NewAccount account, Terms terms) {
        List<Timeline> losses = errand.losses();
        String request = dated(errand, "account " + idempotencyKey, losses);
        return issue(errand, request, () -> openUnusedAccount(errand, account, losses), terms);
    }

    /** After a loss of records, only the caller knows which numbers have been given out. An API key that nobody has marks what it has said. */
    public void goOnAbove(Errand errand, int highestGiven) {
        IntSupplier next = () -> numbers.openNext(errand, new NewAccount(0, 0, 1, 0), () -> 0, highestGiven);
        List<Timeline> losses = errand.losses();
        if (losses.isEmpty()) {
            if (errand.highestAccountId() <= highestGiven) {
                var unused = next.getAsInt();
            }
            return;
        }
        int count = 0;
        while (issue(errand, mark(losses, count), next, new Terms(true, 1, 1)).accountId() <= highestGiven) {
            count++;
        }
    }

    private int openUnusedAccount(Errand errand, NewAccount account, List<Timeline> losses) {
        if (!losses.isEmpty() && !mark(losses, 0).equals(answeredLoss)) {
            if (issued(errand, mark(losses, 0)).isEmpty()) {
                throw new Refusal(
                        410,
                        "HistoryLost",
                        "the venue has lost records, so the next number may be a lost customer's."
                                + " Name the highest that you have been given, with POST /v1/account-numbers");
            }
            answeredLoss = mark(losses, 0);
        }
        return numbers.openNext(errand, account, () -> highestMarked(errand, losses), 0);
    }

    /** The request for a key that marks the newest loss. Staff make another whenever they name a higher number. */
    private static String mark(List<Timeline> losses, int count) {
        return "loss " + losses.get(losses.size() - 1).name() + (count == 0 ? "" : " " + count);
    }

    /** No lost account had a higher number. */
    private static int highestMarked(Errand errand, List<Timeline> losses) {
        return IntStream.iterate(0, count -> !losses.isEmpty(), count -> count + 1)
                .mapToObj(count -> issued(errand, mark(losses, count)))
                .takeWhile(Optional::isPresent)
                .mapToInt(key -> key.orElseThrow().accountId())
                .max()
                .orElse(0);
    }

    private static Optional<SessionTerms> issued(Errand errand, String request) {
        long nonce = nonceOf(request);
        return sessionIds(nonce)
                .mapToObj(errand::session)
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow)
                .filter(there -> there.key().nonce() == nonce)
                .findFirst();
    }

    /** A key that was lost may have leaked and been revoked, so its request makes another after the loss. No idempotency key has a tab. */
    private static String dated(Errand errand, String request, List<Timeline> losses) {
        String dated = request;
        for (Timeline loss : losses) {
            if (issued(errand, dated).isPresent()) {
                break;
            }
            dated = request + "\t" + loss.name();
        }
        return dated;
    }

    public Issued openKey(Errand errand, String idempotencyKey, int accountId, Terms terms) {
        String request = dated(errand, "key " + accountId + " " + idempotencyKey, errand.losses());
        return issue(errand, request, () -> accountId, terms);
    }

    private Issued issue(Errand errand, String request, IntSupplier account, Terms terms) {
        long nonce = nonceOf(request);
        int accountId = 0;
        for (PrimitiveIterator.OfInt ids = sessionIds(nonce).iterator(); ids.hasNext(); ) {
            ApiKey key = new ApiKey(ids.nextInt(), nonce);
            Optional<SessionTerms> there = errand.session(key.sessionId());
            if (there.isEmpty()) {
                accountId = accountId != 0 ? accountId : account.getAsInt();
                if (open(errand, key, accountId, terms)) {
                    return new Issued(key, master.secretOf(key), accountId, false, true);
                }
                there = errand.session(key.sessionId());
            }
            if (there.orElseThrow(() -> Refusal.unavailable("the venue has lost records"))
                    .key()
                    .equals(key)) {
                return repeat(errand, there.get(), terms);
            }
        }
        throw new Refusal(422, RejectReason.VenueFull.name(), "nearly all IDs of sessions are taken");
    }

    private Issued repeat(Errand errand, SessionTerms session, Terms terms) {
        // It opens nothing, but the venue thereby checks that this member of staff may have the secret.
        open(errand, session.key(), session.accountId(), terms);
        if (session.readOnly() != terms.readOnly()) {
            throw new Refusal(409, "KeyConflict", "this idempotency key has made an API key with other rights");
        }
        return new Issued(
                session.key(), master.secretOf(session.key()), session.accountId(), session.disabled(), false);
    }

    /** Returns false if the session's ID is taken. */
    private boolean open(Errand errand, ApiKey key, int accountId, Terms terms) {
        Optional<Response.Rejected> rejection = errand.attempt(operator -> operator.openApiKey(
                key, master.secretOf(key), accountId, terms.readOnly(), terms.ordersPerSecond(), terms.burst()));
        if (rejection.isPresent() && rejection.get().reason() != RejectReason.AlreadyExists) {
            throw errand.refusal(rejection.get());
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

    public static void revoke(Errand errand, ApiKey key) {
        // A slip of the hand must not disable somebody else's session.
        if (key.nonce() == 0
                || errand.session(key.sessionId())
                        .filter(session -> session.key().equals(key))
                        .isEmpty()) {
            throw Refusal.notFound("there is no key " + key);
        }
        Optional<Response.Rejected> rejection =
                errand.attempt(operator -> operator.disableSession(key.sessionId(), true));
        if (rejection.isPresent()) {
            throw errand.refusal(rejection.get());
        }
    }
}
