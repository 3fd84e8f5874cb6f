package meridian.core.view;

/** Where an asset's deposits less withdrawals have gone. */
public record Conservation(long supply, long balances, long fees, long insuranceFund, long unrealised) {
    public boolean holds() {
        return supply == balances + fees + insuranceFund + unrealised;
    }
}
