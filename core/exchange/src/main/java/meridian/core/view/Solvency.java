package meridian.core.view;

/**
 * @param held an asset's deposits less withdrawals
 * @param withdrawable what would leave if every account, and the venue, took out all that the rules allow now
 */
public record Solvency(long held, long withdrawable) {
    public boolean holds() {
        return withdrawable <= held;
    }
}
