package meridian.platform.admin;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.X509Certificate;
import java.util.LinkedHashMap;
import java.util.Map;
import javax.net.ssl.SSLPeerUnverifiedException;
import meridian.platform.Admin;

/**
 * What an admin port was asked. A header that is missing is null.
 *
 * @param certificate one that either authority has signed, or null
 */
record Request(
        String method,
        String path,
        Map<String, String> parameters,
        String host,
        String origin,
        String claimedOperator,
        String password,
        X509Certificate certificate) {

    static Request of(HttpRequest http, Channel channel) {
        QueryStringDecoder uri =
                QueryStringDecoder.builder().semicolonIsNormalChar(true).build(http.uri());
        Map<String, String> parameters = new LinkedHashMap<>();
        uri.parameters().forEach((name, values) -> parameters.put(name, values.get(values.size() - 1)));
        return new Request(
                http.method().name(),
                uri.path(),
                parameters,
                http.headers().get(HttpHeaderNames.HOST),
                http.headers().get(HttpHeaderNames.ORIGIN),
                http.headers().get(AdminServer.OPERATOR_HEADER),
                http.headers().get(AdminServer.PASSWORD_HEADER),
                certificate(channel.pipeline().get(SslHandler.class)));
    }

    /** For the action alone: {@link #parameters} are logged, shown on the timeline and sequenced. */
    Map<String, String> parametersWithPassword() {
        Map<String, String> all = new LinkedHashMap<>(parameters);
        all.compute(Admin.Action.PASSWORD, (name, inQuery) -> password);
        return all;
    }

    private static X509Certificate certificate(SslHandler tls) {
        try {
            return tls == null
                    ? null
                    : (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
        } catch (SSLPeerUnverifiedException anonymous) {
            return null;
        }
    }
}
