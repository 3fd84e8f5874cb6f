package meridian.core.trading;

import meridian.core.state.State;
import meridian.core.state.Tags;
import meridian.core.wire.Output;

/** The ways into the trading rules. */
public record Trading(
        OrderEntry entry,
        ExtendedEntry extendedEntry,
        Attachments attachments,
        AccountOrders accountOrders,
        Tags tags,
        Cancels cancels,
        MassCancels massCancels,
        MassQuotes massQuotes,
        QuoteProtection protection,
        TimeLimits timeLimits,
        VoidCancels voidCancels,
        IndexPrices indexPrices,
        Liquidations liquidations,
        AuctionClock auctionClock,
        FollowUps followUps,
        Delisting delisting,
        Busts busts,
        Gathering gathering,
        AccountUpdates accountUpdates,
        LeverageEntry leverage,
        IsolatedMargin isolated,
        Cover cover) {

    public static Trading of(State state, Margin margin, Output output) {
        Risk risk = new Risk(state, margin, output.responses().breach);
        AccountUpdates updates = new AccountUpdates(state, output);
        Shortfalls shortfalls = new Shortfalls(state, margin, updates);
        Settlement settlement = new Settlement(state, margin, shortfalls, updates, output);
        Cancels cancels = new Cancels(state, risk, output);
        MassCancels massCancels = new MassCancels(state, cancels, output.responses());
        VoidCancels voidCancels = new VoidCancels(state, cancels);
        QuoteProtection protection = new QuoteProtection(state, voidCancels, output.responses());
        Matching matching = new Matching(state, settlement, cancels, protection, output.feed());
        Deleveraging deleveraging = new Deleveraging(state, margin, settlement, cancels, output.feed());
        OrderEntry entry = new OrderEntry(state, risk, matching, cancels, output.responses());
        Attachments attachments = new Attachments(state, cancels, output.responses().breach);
        AuctionCounts counts = new AuctionCounts(state, cancels, output.feed());
        Gathering gathering = new Gathering(state, margin, updates);
        Liquidations liquidations = new Liquidations(
                state,
                margin,
                cancels,
                massCancels,
                matching,
                new Takeovers(state, margin, settlement, cancels, output.feed()),
                deleveraging,
                shortfalls,
                updates,
                output.responses());
        return new Trading(
                entry,
                new ExtendedEntry(state, entry, risk, matching, attachments, output.responses()),
                attachments,
                new AccountOrders(state, entry, cancels, output.responses()),
                state.tags,
                cancels,
                massCancels,
                new MassQuotes(state, entry, risk, matching, cancels, output.responses()),
                protection,
                new TimeLimits(state, output.responses().breach),
                voidCancels,
                new IndexPrices(state, new MarkPrices(state, cancels), output.feed()),
                liquidations,
                new AuctionClock(state, counts, output.feed()),
                new FollowUps(
                        state,
                        attachments,
                        counts,
                        new Uncrossing(state, counts, risk, settlement, matching, cancels, output),
                        new StopReleases(
                                state, entry, risk, matching, cancels, massCancels, attachments, output.responses()),
                        new StrandedStops(state, cancels)),
                new Delisting(state, cancels, settlement, liquidations),
                new Busts(state, margin, gathering, settlement, cancels, updates),
                gathering,
                updates,
                new LeverageEntry(state, margin, output.responses().breach),
                margin.isolated,
                new Cover(state, margin));
    }

    /** Carries on with whatever was too large for one record. */
    public void onTick() {
        tags.onTick();
        voidCancels.onTick();
        massCancels.onTick();
        auctionClock.onTick();
        followUps.round();
        delisting.onTick();
        liquidations.onTick();
        cover.onTick();
        followUps.leaveTheRest();
    }
}
