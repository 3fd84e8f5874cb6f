package meridian.frontend.web;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Optional;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import meridian.client.Response;
import meridian.client.keys.ApiKey;
import meridian.client.keys.MasterKey;
import meridian.client.query.QueryClient;

/** An API key. Only the venue knows whether it has been revoked, so all that it asks for is done under its own session. For any thread. */
final class Key {
    private static final String ALGORITHM = "HmacSHA256";

    // A program often reads its stream apart from where it trades, so each is told.
    final LossNotice lossForRequests;
    final LossNotice lossForStreams;

    private final Caller orders;
    private final ApiKey name;
    private final String password;
    private final Mac signer;
    private volatile Response.Header newestTold = new Response.Header(0, 0, 0, 0);
    private volatile boolean isAdmitted;
    private volatile Ids ids;

    Key(ApiKey name, MasterKey master, int ordersPerSecond) {
        this.name = name;
        lossForRequests = new LossNotice(name.sessionId());
        lossForStreams = new LossNotice(name.sessionId());
        String secret = master.secretOf(name);
        password = ApiKey.password(secret);
        orders = new Caller("a key", ordersPerSecond);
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

    ApiKey name() {
        return name;
    }

    int sessionId() {
        return name.sessionId();
    }

    String password() {
        return password;
    }

    /** Those of its account. They are asked for once in each timeline but the first. */
    Ids ids(QueryClient venue, Markets markets) {
        return knownIds(markets).orElseGet(() -> {
            Ids asked = new Ids(venue.timelines(0));
            markets.requireTimeline(asked.timelines().present());
            ids = asked;
            return asked;
        });
    }

    Optional<Ids> knownIds(Markets markets) {
        Ids anybodys = markets.ids();
        return anybodys.timelines().all().size() <= 1
                ? Optional.of(anybodys)
                : Optional.ofNullable(ids)
                        .filter(own -> markets.areOf(own.timelines().present()));
    }

    /** Whatever it reads from this server afterwards reflects this response. Time orders them, since a restored venue uses numbers again. */
    synchronized void onTold(Response.Header response) {
        if (response.timeNanos() > newestTold.timeNanos()
                || (response.timeNanos() == newestTold.timeNanos() && response.sequence() > newestTold.sequence())) {
            newestTold = response;
        }
    }

    Response.Header newestTold() {
        return newestTold;
    }

    /** Its orders have an allowance of their own while the venue admits it. A revoked key can still sign, and has only its address's. */
    Caller payer(Caller address) {
        return isAdmitted ? orders : address;
    }

    void setAdmitted(boolean admitted) {
        isAdmitted = admitted;
    }
}
