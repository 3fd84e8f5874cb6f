package meridian.core.trading;

import meridian.core.state.State;
import meridian.core.wire.Output;

/** The ways into the trading rules. */
public record Trading(
        OrderEntry entry, Cancels cancels, IndexPrices indexPrices, Liquidations liquidations, Delisting delisting) {
    public static Trading of(State state, Margin margin, Output output) {
        Risk risk = new Risk(state, margin);
        Settlement settlement = new Settlement(state, margin, risk, output);
        Cancels cancels = new Cancels(state, risk, output);
        Matching matching = new Matching(state, settlement, cancels, output.feed());
        return new Trading(
                new OrderEntry(state, risk, matching, cancels, output.responses()),
                cancels,
                new IndexPrices(state, output.feed()),
                new Liquidations(state, margin, risk, matching, settlement, cancels, output),
                new Delisting(state, cancels, settlement));
    }
}
