package meridian.operator.recovery;

import java.util.Comparator;
import java.util.Map;
import meridian.platform.NodeConfig;
import meridian.sequencer.standby.Promotion;
import meridian.sequencer.standby.PromotionPlan;

/** @param bySequencer the plans of a majority of a site's sequencers, in the cluster file's order */
public record PromotionPlans(Map<NodeConfig, PromotionPlan> bySequencer) {

    /** The first of those that reach the longest history. The others can fetch that from it. */
    public NodeConfig foremost() {
        return bySequencer.keySet().stream()
                .max(Comparator.comparingLong(
                        sequencer -> bySequencer.get(sequencer).promotion().lastSequence()))
                .orElseThrow();
    }

    public PromotionPlan longest() {
        return bySequencer.get(foremost());
    }

    /** The promotion that is under way, or else a new one. */
    public Promotion choose() {
        Promotion fresh = bySequencer.values().stream()
                .map(PromotionPlan::promotion)
                .reduce(Promotion::reaching)
                .orElseThrow()
                .renamed();
        // One that was given up, and that the stream has since gone beyond, must not be finished now.
        return bySequencer.values().stream()
                .filter(PromotionPlan::underWay)
                .map(PromotionPlan::promotion)
                .filter(begun -> begun.lastSequence() == fresh.lastSequence())
                .findFirst()
                .orElse(fresh);
    }
}
