package meridian.sequencer.standby;

import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import meridian.platform.ClusterConfig;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.sequencer.apply.Checkpoint;
import meridian.sequencer.numbering.NumberingState;
import meridian.sequencer.numbering.SessionNumbers;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import meridian.stream.block.Timelines;

/**
 * An operator's decision that a standby site takes over. Each of its sequencers makes the same checkpoint of it.
 *
 * @param lastSequence the last record that survives
 * @param index the checkpoint's place in the Raft log, which is beyond the end of every log at either site
 */
public record Promotion(long timelineId, long lastSequence, long index) {

    /** That which the checkpoint stands for, if no record of its timeline is in the checkpoint yet. */
    static Optional<Promotion> in(Checkpoint checkpoint) {
        NumberingState state = checkpoint.state();
        return state.timelines().beginsAfter(state.sequence())
                ? Optional.of(new Promotion(
                        state.timelines().currentId(),
                        state.sequence(),
                        checkpoint.position().index()))
                : Optional.empty();
    }

    /** The reverse of {@link #fields}. */
    public static Promotion of(UnaryOperator<String> field) {
        return new Promotion(
                HexFormat.fromHexDigitsToLong(field.apply("timeline")),
                Long.parseLong(field.apply("sequence")),
                Long.parseLong(field.apply("index")));
    }

    /** This plan, changed so that it does for the sequencer which made the other as well. */
    public Promotion reaching(Promotion other) {
        return new Promotion(timelineId, Math.max(lastSequence, other.lastSequence), Math.max(index, other.index));
    }

    /** The same with a timeline that no other promotion has. */
    public Promotion renamed() {
        return new Promotion(Timelines.newPromotionId(new SecureRandom()), lastSequence, index);
    }

    public Map<String, String> fields() {
        return Map.of(
                "timeline",
                Timelines.nameOf(timelineId),
                "sequence",
                Long.toString(lastSequence),
                "index",
                Long.toString(index));
    }

    Checkpoint checkpoint(ClusterConfig site, NumberingState last) {
        NumberingState state = SessionNumbers.promoted(last, timelineId);
        if (state.timelines().promotions() == last.timelines().promotions()) {
            throw new IllegalArgumentException(
                    Timelines.nameOf(timelineId) + " is not the ID of a promotion's timeline");
        }
        return new Checkpoint(
                new Position(state.timelines().promotions() * Node.TERMS_PER_PROMOTION, index),
                Membership.of(site.nodes(NodeRole.SEQUENCER).stream()
                        .map(NodeConfig::id)
                        .toList()),
                state);
    }
}
