package meridian.sequencer.standby;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.sequencer.apply.LogTail;
import meridian.sequencer.apply.LogTails;
import meridian.sequencer.apply.LogTails.Offer;
import meridian.sequencer.apply.RelayChoice;
import meridian.sequencer.apply.StreamEnd;
import meridian.sequencer.numbering.NumberingState;

/**
 * What a promotion keeps: the furthest stream that any node within reach has, and then whatever the best Raft log adds to it. Both the plan
 * and the promotion itself go by this.
 *
 * @param state the numbering after the last record
 * @param tail the part that only a log holds
 * @param source the node that holds the last record
 * @param silent the relays and sequencers that did not say all that they hold
 */
record LongestHistory(NumberingState state, LogTail tail, NodeConfig source, List<NodeConfig> silent) {

    /**
     * Blocks, and changes nothing.
     *
     * @param lastOfALog no later record is taken from a log
     */
    static LongestHistory find(Node node, FollowedNumbers numbers, LogTails logs, long lastOfALog) throws IOException {
        Map<NodeConfig, StreamEnd> streams = RelayChoice.askEveryKeeper(node);
        RelayChoice furthest = RelayChoice.furthestKeeper(node.site(), streams);
        NumberingState streamed =
                numbers.at(furthest, streams.get(furthest.relay()).timelines().idAt(furthest.lastSequence()));
        Map<NodeConfig, Offer> offers = logs.gather(streamed.sequence());
        List<NodeConfig> silent = RelayChoice.keepersOf(node.cluster()).stream()
                .filter(keeper ->
                        !streams.containsKey(keeper) || (keeper.has(NodeRole.SEQUENCER) && !offers.containsKey(keeper)))
                .toList();
        return new LongestHistory(streamed, LogTail.NONE, furthest.relay(), silent).withTheBestOf(offers, lastOfALog);
    }

    /** Logs are ranked as in an election, since a longer one of an earlier term may end in entries that a later leader replaced. */
    LongestHistory withTheBestOf(Map<NodeConfig, Offer> offers, long lastOfALog) {
        return offers.entrySet().stream()
                .sorted(Comparator.comparing(offer -> offer.getValue().logEnd(), Comparator.reverseOrder()))
                .flatMap(offer -> with(offer.getValue().tail().upTo(lastOfALog), offer.getKey()).stream())
                .findFirst()
                .orElse(this);
    }

    private Optional<LongestHistory> with(LogTail more, NodeConfig holder) {
        return more.after(state).map(end -> new LongestHistory(end, more, holder, silent));
    }
}
