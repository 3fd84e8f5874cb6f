package meridian.client.example;

import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;

final class Addresses {
    private Addresses() {}

    /** From {@code host:port,host:port}. */
    static List<InetSocketAddress> parse(String list) {
        return Arrays.stream(list.split("[, ]+"))
                .map(address -> address.split(":"))
                .map(parts -> new InetSocketAddress(parts[0], Integer.parseInt(parts[1])))
                .toList();
    }
}
