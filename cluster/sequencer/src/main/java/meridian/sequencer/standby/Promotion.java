package meridian.sequencer.standby;

import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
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
 * @param digest the stream's digest at that record, or 0 from the command of release 0.6.0
 * @param index the checkpoint's place in the Raft log, which is beyond the end of every log at either site
 */
public record Promotion(long timelineId, long lastSequence, long digest, long index) {

    /** That which the checkpoint stands for, if no record of its timeline is in the checkpoint yet. */
    static Optional<Promotion> in(Checkpoint checkpoint) {
        NumberingState state = checkpoint.state();
        return state.timelines().beginsAfter(state.sequence())
                ? Optional.of(new Promotion(
                        state.timelines().currentId(),
                        state.sequence(),
                        state.digest(),
                        checkpoint.position().index()))
                : Optional.empty();
    }

    /** The reverse of {@link #fields}. */
    public static Promotion of(UnaryOperator<String> field) {
        return new Promotion(
                HexFormat.fromHexDigitsToLong(field.apply("timeline")),
                Long.parseLong(field.apply("sequence")),
                HexFormat.fromHexDigitsToLong(Objects.requireNonNullElse(field.apply("digest"), "")),
                Long.parseLong(field.apply("index")));
    }

    /** This plan, changed so that it does for the sequencer which made the other as well. */
    public Promotion reaching(Promotion other) {
        Promotion longer = other.lastSequence > lastSequence ? other : this;
        return new Promotion(timelineId, longer.lastSequence, longer.digest, Math.max(index, other.index));
    }

    /** The same with a timeline that no other promotion has. */
    public Promotion renamed() {
        return new Promotion(Timelines.newPromotionId(new SecureRandom()), lastSequence, digest, index);
    }

    public Map<String, String> fields() {
        return Map.of(
                "timeline",
                Timelines.nameOf(timelineId),
                "sequence",
                Long.toString(lastSequence),
                "digest",
                HexFormat.of().toHexDigits(digest),
                "index",
                Long.toString(index));
    }

    boolean endsAt(NumberingState last) {
        return last.sequence() == lastSequence && (digest == 0 || last.digest() == digest);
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
