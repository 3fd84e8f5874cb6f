package meridian.sequencer.standby;

import java.util.List;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.platform.net.Network;
import meridian.protocol.links.Feed;
import meridian.stream.block.HistoryEnd;
import meridian.stream.net.Source;

/** They too can tell of a promotion, which matters while that site's sequencers are down. For the consensus thread. */
public final class OtherSitesRelays {
    private final List<Source> relays;

    public OtherSitesRelays(Node node, Network network) {
        relays = node.cluster().nodes(NodeRole.RELAY).stream()
                .filter(relay -> !relay.sharesASiteWith(node.config()))
                .map(relay -> new Source(node.clock(), network, relay.peerAddress()))
                .toList();
    }

    /** Keeps links to them, and returns what has been heard so far. */
    public List<HistoryEnd> ask(long nowNanos) {
        relays.forEach(relay -> relay.follow(Feed.STATUS, 1, nowNanos));
        return relays.stream()
                .filter(relay -> relay.isAlive(nowNanos))
                .map(Source::end)
                .toList();
    }

    public void hangUp() {
        relays.forEach(Source::close);
    }
}
