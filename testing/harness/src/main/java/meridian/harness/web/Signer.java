package meridian.harness.web;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** One API key, as a client has it. It is for one thread at a time. */
public final class Signer {
    private static final String ALGORITHM = "HmacSHA256";
    private static final long AUTH_MILLIS = 30_000;

    private final String key;
    private final Mac mac;

    public Signer(String key, String secret) {
        this.key = key;
        try {
            mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(secret.getBytes(StandardCharsets.US_ASCII), ALGORITHM));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has " + ALGORITHM, e);
        }
    }

    /** The whole HTTP request. */
    ByteBuffer post(String path, String body) {
        return ByteBuffer.wrap(postText(path, body).getBytes(StandardCharsets.US_ASCII));
    }

    public String postText(String path, String body) {
        long nowMillis = System.currentTimeMillis();
        return "POST " + path + " HTTP/1.1\r\nHost: venue\r\nContent-Type: application/json\r\nX-BAPI-API-KEY: " + key
                + "\r\nX-BAPI-TIMESTAMP: " + nowMillis + "\r\nX-BAPI-RECV-WINDOW: 5000\r\nX-BAPI-SIGN: "
                + sign(nowMillis + key + "5000" + body)
                + "\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
    }

    public String auth() {
        long expires = System.currentTimeMillis() + AUTH_MILLIS;
        return "{\"op\":\"auth\",\"args\":[\"%s\",%d,\"%s\"]}".formatted(key, expires, sign("GET/realtime" + expires));
    }

    private String sign(String text) {
        return HexFormat.of().formatHex(mac.doFinal(text.getBytes(StandardCharsets.US_ASCII)));
    }
}
