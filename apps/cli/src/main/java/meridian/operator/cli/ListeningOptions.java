package meridian.operator.cli;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Optional;
import meridian.operator.OperatorException;
import meridian.platform.Keys;
import picocli.CommandLine.Option;

/** Where a server of HTTP listens, and with which certificate. */
public final class ListeningOptions {
    @Option(names = "--host", paramLabel = "HOST", description = "Where to listen. Default: ${DEFAULT-VALUE}.")
    private String host = "127.0.0.1";

    @Option(names = "--port", paramLabel = "PORT", description = "0 finds a free one. Default: ${DEFAULT-VALUE}.")
    private int port;

    @Option(
            names = "--certificate",
            paramLabel = "FILE",
            description = "In PEM, for HTTPS. It is needed beyond loopback.")
    private Path certificate;

    @Option(names = "--key", paramLabel = "FILE", description = "The certificate's, in PEM.")
    private Path key;

    public ListeningOptions(int usualPort) {
        port = usualPort;
    }

    public InetSocketAddress address() {
        InetSocketAddress address = new InetSocketAddress(host, port);
        if (address.isUnresolved()) {
            throw new OperatorException(host + " does not resolve");
        }
        if ((certificate == null) != (key == null)
                || (certificate == null && !address.getAddress().isLoopbackAddress())) {
            throw new OperatorException("give both --certificate and --key; only on loopback can it do without them");
        }
        return address;
    }

    public static InetSocketAddress metricsAddress(String text) {
        int colon = text.lastIndexOf(':');
        if (!text.matches(".+:[1-9]\\d{0,4}") || Integer.parseInt(text.substring(colon + 1)) > Character.MAX_VALUE) {
            throw new OperatorException("--metrics must look like 10.0.0.1:7390");
        }
        return new InetSocketAddress(text.substring(0, colon), Integer.parseInt(text.substring(colon + 1)));
    }

    public Optional<Keys.Identity> identity() {
        return Optional.ofNullable(certificate).map(file -> new Keys.Identity(file, key));
    }

    public String url(int actualPort) {
        return (certificate == null ? "http://" : "https://") + host + ":" + actualPort;
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
