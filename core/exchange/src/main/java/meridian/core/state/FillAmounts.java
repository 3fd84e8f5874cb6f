package meridian.core.state;

/** What the fill being settled does to its account's balance in the quote asset. One object serves them all. */
public final class FillAmounts {
    /** For spot the notional, negative for a buy. For a perpetual the profit that is realised. */
    public long proceeds;

    /** Like the fee it is paid by the account, and negative if the account gets it. */
    public long funding;

    public long fee;

    /** After the fill. */
    public long balance;

    public long net() {
        return proceeds - funding - fee;
    }
}
