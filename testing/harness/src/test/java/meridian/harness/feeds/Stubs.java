package meridian.harness.feeds;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import meridian.platform.Admin;
import meridian.platform.Clock;
import meridian.platform.ClusterConfig;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.protocol.version.KnownVersions;
import meridian.stream.ingress.Ingress;
import org.agrona.DirectBuffer;

/** The parts of a node, and of the way into the sequence, that scripted replicas and front ends use. */
final class Stubs {
    private Stubs() {}

    static Node node(ClusterConfig cluster, NodeConfig config, Clock clock, Admin admin, int incarnation) {
        return stub(Node.class, (proxy, method, arguments) -> switch (method.getName()) {
            case "cluster" -> cluster;
            case "config" -> config;
            case "clock" -> clock;
            case "admin" -> admin;
            case "finalVersion" -> KnownVersions.ALL.newest();
            case "standsBy", "isSiteStranded" -> false;
            case "incarnation" -> incarnation;
            case "tickets", "site" -> InvocationHandler.invokeDefault(proxy, method, arguments);
            default -> throw new UnsupportedOperationException(method.getName());
        });
    }

    static Ingress ingress(Consumer<DirectBuffer> services) {
        return ingress(services, () -> 0, () -> true);
    }

    static Ingress ingress(Consumer<DirectBuffer> services, LongSupplier pendingBytes, BooleanSupplier hearsLeader) {
        return stub(Ingress.class, (proxy, method, arguments) -> switch (method.getName()) {
            case "service" -> {
                services.accept(
                        ScriptedVenue.copy((DirectBuffer) arguments[0], (int) arguments[1], (int) arguments[2]));
                yield null;
            }
            case "available" -> hearsLeader.getAsBoolean();
            case "isStalled" -> false;
            case "pendingBytes" -> pendingBytes.getAsLong();
            case "poll" -> 0;
            case "close" -> null;
            default -> throw new UnsupportedOperationException(method.getName());
        });
    }

    private static <T> T stub(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
