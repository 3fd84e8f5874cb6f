package meridian.sequencer.standby;

import java.util.List;

/**
 * What one sequencer would do if its site were promoted.
 *
 * @param underWay whether it has been given that promotion already. Otherwise the promotion has no timeline yet
 * @param source the node that holds the last record
 * @param silent the relays and sequencers that did not tell it all that they hold
 * @param earlierTimelines the names of those that had ended before the last record
 * @param promotions how many the history will have had, with this one
 */
public record PromotionPlan(
        Promotion promotion,
        boolean underWay,
        String source,
        List<String> silent,
        List<String> earlierTimelines,
        int promotions) {}
