package meridian.risk;

import java.util.Set;
import meridian.protocol.Channel;
import meridian.replica.ReplicaContext;
import meridian.replica.Role;
import meridian.replica.RoleFactory;
import meridian.replica.serve.BookStates;
import meridian.risk.liquidation.Heartbeat;
import meridian.risk.liquidation.Liquidator;
import meridian.risk.liquidation.Proposer;
import meridian.stream.StreamPreview;

/** The risk role: answers queries and proposes liquidations, both from the core's state. See docs/liquidation.md. */
public final class Risk implements RoleFactory {
    @Override
    public Set<Channel> channels() {
        return Set.of();
    }

    @Override
    public Role open(ReplicaContext replica) {
        StreamPreview stream = new StreamPreview(replica.node());
        Proposer proposer = Proposer.of(replica, stream::read);
        Liquidator liquidator = new Liquidator(proposer, replica.node());
        Heartbeat heartbeat =
                new Heartbeat(proposer, liquidator, replica.node().clock().nanoTime());
        return new RiskRole(
                new QueryPort(replica),
                liquidator,
                heartbeat,
                new VenueWatch(replica),
                new BookStates(replica),
                stream);
    }

    private record RiskRole(
            QueryPort queries,
            Liquidator liquidator,
            Heartbeat heartbeat,
            VenueWatch watch,
            BookStates books,
            StreamPreview stream)
            implements Role {
        @Override
        public int poll(long nowNanos) {
            heartbeat.poll(nowNanos);
            watch.poll(nowNanos);
            books.poll(nowNanos);
            return liquidator.poll(nowNanos) + queries.poll(nowNanos);
        }

        @Override
        public long idleNanos() {
            return queries.idleNanos(Math.min(liquidator.idleNanos(), Role.super.idleNanos()));
        }

        @Override
        public void close() {
            queries.close();
            stream.close();
        }
    }
}
