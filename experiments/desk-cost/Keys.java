package meridian.platform.net;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;

/** A port's TLS without a cluster's keys. */
public final class Keys {
    public static Tls ofServer(String directory) {
        SslContext context = Tls.forLinks(SslContextBuilder.forServer(new File(directory, "own.pem"), new File(directory, "own.key")));
        Trust trust = new Trust() {
            @Override
            public SslContext connecting() {
                return context;
            }

            @Override
            public SslContext accepting(Wire wire) {
                return context;
            }
        };
        return new Tls(() -> trust);
    }
}
