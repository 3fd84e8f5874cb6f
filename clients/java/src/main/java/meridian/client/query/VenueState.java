package meridian.client.query;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import meridian.protocol.sbe.BackstopReportDecoder;
import meridian.protocol.sbe.BalanceReportDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.NodeReportDecoder;
import meridian.protocol.sbe.VenueReportDecoder;

/** What only operators may ask, just after the record with this sequence number. Its fees are in atoms by asset ID, for each asset that has any. */
public record VenueState(
        long sequence,
        long timeNanos,
        int rules,
        List<Integer> witnesses,
        long insuranceFund,
        int highestAccountId,
        int highestSessionId,
        int openOrders,
        int capacity,
        boolean withdrawalsFrozen,
        Map<Integer, Long> fees,
        List<NodeState> nodes,
        List<FeeTier> feeTiers,
        List<Backstop> backstop) {
    /** @param atoms a firm's most notional on one book, or the fund's cap */
    public record Backstop(int accountId, long atoms, boolean isFund) {
        static Backstop of(BackstopReportDecoder taker) {
            return new Backstop(taker.accountId(), taker.amount(), taker.isFund() == Flag.Yes);
        }
    }

    public record NodeState(int id, boolean live, int oldestRules, int newestRules, long lastAliveNanos) {
        static NodeState of(NodeReportDecoder node) {
            return new NodeState(
                    node.nodeId(), node.live() == Flag.Yes, node.oldestRules(), node.newestRules(), node.lastAlive());
        }
    }

    static VenueState of(Replies replies) {
        VenueReportDecoder venue = replies.only(new VenueReportDecoder());
        List<Integer> witnesses = IntStream.range(0, VenueReportDecoder.witnessesLength())
                .map(venue::witnesses)
                .filter(nodeId -> nodeId != 0)
                .boxed()
                .toList();
        Map<Integer, Long> fees =
                replies.all(new BalanceReportDecoder(), fee -> Map.entry((int) fee.assetId(), fee.balance())).stream()
                        .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));
        return new VenueState(
                replies.sequence(),
                replies.timeNanos(),
                venue.rules(),
                witnesses,
                venue.insuranceFund(),
                venue.highestAccountId(),
                venue.highestSessionId(),
                venue.openOrders(),
                venue.capacity(),
                venue.withdrawalsFrozen() == Flag.Yes,
                fees,
                replies.all(new NodeReportDecoder(), NodeState::of),
                FeeTier.allOf(replies),
                replies.all(new BackstopReportDecoder(), Backstop::of));
    }
}
