package meridian.marketdata;

import java.util.Set;
import meridian.protocol.Channel;
import meridian.replica.ReplicaContext;
import meridian.replica.Role;
import meridian.replica.RoleFactory;

/** The market data role: each instrument's feed, from a snapshot or from a number. See docs/market-data.md. */
public final class MarketData implements RoleFactory {
    @Override
    public Set<Channel> channels() {
        return Set.of(Channel.FEED);
    }

    @Override
    public boolean readsCore() {
        return true;
    }

    @Override
    public Role open(ReplicaContext replica) {
        return new Publisher(replica);
    }
}
