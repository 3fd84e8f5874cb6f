package meridian.frontend.web;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import meridian.client.Response;
import meridian.client.keys.ApiKey;
import meridian.client.keys.MasterKey;

/** An API key. Only the venue knows whether it has been revoked, so all that it asks for is done under its own session. For any thread. */
final class Key {
    private static final String ALGORITHM = "HmacSHA256";

    private final Caller orders;
    private final ApiKey name;
    private final String password;
    private final Mac signer;
    private volatile Response.Header newestTold = new Response.Header(0, 0, 0, 0);
    private volatile boolean isAdmitted;

    Key(ApiKey name, MasterKey master, int ordersPerSecond) {
        this.name = name;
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
