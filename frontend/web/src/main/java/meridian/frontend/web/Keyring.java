package meridian.frontend.web;

import io.netty.handler.codec.http.HttpHeaders;
import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import meridian.client.keys.ApiKey;
import meridian.client.keys.MasterKey;

/** Checks signatures. It remembers only keys that have signed something, so strangers cannot fill it. For any of the server's threads. */
final class Keyring {
    static final String TIMESTAMP = "X-BAPI-TIMESTAMP";
    static final String WINDOW = "X-BAPI-RECV-WINDOW";

    private static final String KEY = "X-BAPI-API-KEY";
    private static final String SIGNATURE = "X-BAPI-SIGN";
    private static final long USUAL_WINDOW_MILLIS = 5_000;

    /** Well within the time for which the venue remembers a tag. */
    private static final long LONGEST_WINDOW_MILLIS = 60_000;

    private static final long MOST_AHEAD_MILLIS = 1_000;

    /** @param signature in small letters */
    record Signed(Key key, String signature, long timestampMillis) {
        long nonce() {
            return HexFormat.fromHexDigitsToLong(signature, 0, 2 * Long.BYTES);
        }
    }

    /** Nothing may be done for the key before the prompt verdict. */
    record Auth(Key key, AuthWitnesses.Verdict verdict) {}

    private final UsedAuths auths;
    private final WebSettings settings;
    private final Map<ApiKey, Key> known = new ConcurrentHashMap<>();

    Keyring(WebSettings settings, AuthWitnesses witnesses) {
        auths = new UsedAuths(TimeUnit.MILLISECONDS.toNanos(LONGEST_WINDOW_MILLIS), witnesses);
        this.settings = settings;
    }

    /** @param payload the body of a POST, or the query of a GET */
    Signed verify(HttpHeaders headers, byte[] payload) {
        String name = headers.get(KEY);
        String signature = headers.get(SIGNATURE);
        String timestamp = headers.get(TIMESTAMP);
        if (name == null || signature == null || timestamp == null) {
            throw Refusal.unknownKey("this request needs the headers " + KEY + ", " + TIMESTAMP + " and " + SIGNATURE);
        }
        String window = headers.get(WINDOW, "");
        Key key = verify(name, timestamp + name + window, payload, signature);
        // Nothing separates the window from the payload in what is signed, so digits could be moved from one to the
        // other.
        if (payload.length > 0 && Character.isDigit(payload[0])) {
            throw Refusal.badParameter("no parameter begins with a digit");
        }
        Query signedTimes = new Query(List.of(Map.entry(TIMESTAMP, timestamp), Map.entry(WINDOW, window)));
        return new Signed(key, signature.toLowerCase(Locale.ROOT), requireFresh(signedTimes));
    }

    /** For the {@code auth} of a WebSocket, whose arguments are the key, the time at which it expires, and the signature. */
    Auth verify(JsonObject auth, String address) {
        if (!(auth.getValue("args") instanceof JsonArray args)
                || args.size() != 3
                || !args.stream().allMatch(String.class::isInstance)) {
            throw Refusal.unknownKey(
                    "args must be the key, the time at which the signature expires, and the signature");
        }
        Key key = verify(args.getString(0), "GET/realtime" + args.getString(1), new byte[0], args.getString(2));
        long leftMillis = new Query(JsonObject.of("expires", args.getString(1))).millis("expires", 0)
                - System.currentTimeMillis();
        if (leftMillis <= 0 || leftMillis > LONGEST_WINDOW_MILLIS) {
            throw Refusal.outsideWindow("the signature must expire within the next " + LONGEST_WINDOW_MILLIS + " ms");
        }
        return new Auth(
                key, auths.use(key.name(), args.getString(2).toLowerCase(Locale.ROOT), address, System.nanoTime()));
    }

    /** Returns the timestamp. */
    static long requireFresh(Query headers) {
        long windowMillis = headers.number(WINDOW, USUAL_WINDOW_MILLIS, 1, LONGEST_WINDOW_MILLIS);
        long nowMillis = System.currentTimeMillis();
        long ageMillis = nowMillis - headers.millis(TIMESTAMP, 0);
        if (ageMillis > windowMillis || ageMillis < -MOST_AHEAD_MILLIS) {
            throw Refusal.outsideWindow(
                    "the timestamp must be from " + windowMillis + " ms before the server's time, which is " + nowMillis
                            + ", to " + MOST_AHEAD_MILLIS + " ms after it");
        }
        return nowMillis - ageMillis;
    }

    private Key verify(String keyText, String prefix, byte[] payload, String signature) {
        MasterKey master = settings.masterKey().orElseThrow(() -> Refusal.unknownKey("this server takes no API keys"));
        ApiKey name;
        try {
            name = ApiKey.parse(keyText);
        } catch (IllegalArgumentException e) {
            throw Refusal.unknownKey(e.getMessage());
        }
        Key found = known.get(name);
        Key key = found != null ? found : new Key(name, master, settings.ordersPerSecond());
        if (!key.hasSigned(prefix, payload, signature.toLowerCase(Locale.ROOT))) {
            throw Refusal.wrongSignature();
        }
        return found != null ? found : known.computeIfAbsent(name, first -> key.settledOn(ServerThread.current()));
    }
}
