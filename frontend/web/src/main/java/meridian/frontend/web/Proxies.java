package meridian.frontend.web;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;

/** The machines that are believed when they say whose request they pass on. */
public final class Proxies {
    private static final String FORWARDED_FOR = "X-Forwarded-For";

    private final List<IpSubnetFilterRule> networks;

    /** @throws IllegalArgumentException unless each is an address, or a network such as 10.0.0.0/24 */
    public Proxies(List<String> declared) {
        networks = declared.stream().map(String::strip).map(Proxies::network).toList();
    }

    private static IpSubnetFilterRule network(String text) {
        String[] parts = text.split("/", 2);
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(parts[0]);
        int mostBits = address == null ? 0 : Byte.SIZE * address.getAddress().length;
        int bits = parts.length == 1 ? mostBits : parts[1].matches("[0-9]{1,3}") ? Integer.parseInt(parts[1]) : -1;
        if (address == null || bits < 0 || bits > mostBits) {
            throw new IllegalArgumentException(
                    "'" + text + "' is neither an address nor a network such as 10.0.0.0/24");
        }
        return new IpSubnetFilterRule(address, bits, IpFilterRuleType.ACCEPT);
    }

    boolean includes(InetAddress address) {
        return networks.stream().anyMatch(network -> network.matches(new InetSocketAddress(address, 0)));
    }

    /** Each proxy adds the address that it saw. Whatever stands before the last one that is no proxy's may be the client's invention. */
    InetAddress clientOf(HttpHeaders headers) {
        String[] hops = String.join(",", headers.getAll(FORWARDED_FOR)).split(",", -1);
        for (int index = hops.length - 1; ; index--) {
            // Some proxies add the port.
            String host = hops[index].strip().replaceFirst("^(\\[.*]|[0-9.]+):[0-9]+$", "$1");
            InetAddress hop = NetUtil.createInetAddressFromIpAddressString(host);
            if (hop == null) {
                throw Refusal.notHttp("a declared proxy must give the client's address in " + FORWARDED_FOR);
            }
            if (index == 0 || !includes(hop)) {
                return hop;
            }
        }
    }

    static boolean namesAClient(HttpHeaders headers) {
        return headers.contains(FORWARDED_FOR);
    }
}
