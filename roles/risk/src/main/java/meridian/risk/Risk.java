package meridian.risk;

import java.util.Set;
import meridian.platform.net.Wire;
import meridian.protocol.Channel;
import meridian.replica.ReplicaContext;
import meridian.replica.Role;
import meridian.replica.RoleFactory;
import meridian.replica.serve.ClientServer;
import meridian.risk.liquidation.Liquidator;
import meridian.risk.query.QueryConnection;

/** The risk role: answers queries and proposes liquidations, both from the core's state. See docs/queries.md. */
public final class Risk implements RoleFactory {
    private static final int MAX_CLIENTS = 1024;
    private static final int MAX_PER_ACCOUNT = 16;

    @Override
    public Set<Channel> channels() {
        return Set.of();
    }

    @Override
    public boolean readsCore() {
        return true;
    }

    @Override
    public Role open(ReplicaContext replica) {
        return new RiskRole(
                new ClientServer(replica, Wire.SOUP, MAX_CLIENTS, MAX_PER_ACCOUNT, QueryConnection::new),
                new Liquidator(replica),
                new VenueWatch(replica));
    }

    private record RiskRole(ClientServer queries, Liquidator liquidator, VenueWatch watch) implements Role {
        @Override
        public int poll(long nowNanos) {
            watch.poll(nowNanos);
            return liquidator.poll(nowNanos) + queries.poll(nowNanos);
        }

        @Override
        public void close() {
            queries.close();
        }
    }
}
