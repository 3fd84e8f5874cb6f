package meridian.core.view;

import static meridian.core.state.Assets.MARGIN_ASSET;

import meridian.core.state.Position;
import meridian.core.state.State;
import meridian.core.trading.Cover;
import meridian.core.trading.Margin;

/** Adds up every account, to show that money is conserved and that the venue is solvent. */
final class Audit {
    private final State state;
    private final Margin margin;
    private final Position position;

    Audit(State state, Margin margin) {
        this.state = state;
        this.margin = margin;
        this.position = new Position(state.positions);
    }

    long cover() {
        return Cover.fromScratch(state, margin);
    }

    Conservation conservation(int asset) {
        long balances = 0;
        long costs = 0;
        for (int account = 1; account <= state.accounts.highestRow(); account++) {
            balances += state.balances.balance(account, asset);
            costs += asset == MARGIN_ASSET ? costs(account) : 0;
        }
        // Longs and shorts are equal, so their values cancel, and only what they cost and still owe is left.
        long unrealised = asset == MARGIN_ASSET ? state.venue.checked().unmatched() - costs : 0;
        long fund = asset == MARGIN_ASSET ? state.venue.insuranceFund() : 0;
        return new Conservation(state.assets.supply(asset), balances, state.assets.fees(asset), fund, unrealised);
    }

    Solvency solvency(int asset) {
        long cover = cover();
        long withdrawable =
                cover < 0 ? 0 : Math.min(state.assets.fees(asset), asset == MARGIN_ASSET ? cover : Long.MAX_VALUE);
        for (int account = 1; account <= state.accounts.highestRow() && cover >= 0; account++) {
            long free = asset == MARGIN_ASSET ? margin.exact(account).free() : state.balances.unheld(account, asset);
            withdrawable += Math.max(0, free) + (asset == MARGIN_ASSET ? freeInIsolation(account) : 0);
        }
        return new Solvency(state.assets.supply(asset), withdrawable);
    }

    private long freeInIsolation(int account) {
        long[] free = {0};
        margin.isolated.forEach(account, pool -> free[0] += Math.max(0, pool.free()));
        return free[0];
    }

    private long costs(int account) {
        long sum = 0;
        for (int id = state.positions.nextId(account, 0); id != 0; id = state.positions.nextId(account, id)) {
            sum += position.find(account, id).cost();
        }
        return sum;
    }
}
