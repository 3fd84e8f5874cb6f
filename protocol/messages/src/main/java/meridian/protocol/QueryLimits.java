package meridian.protocol;

/** How much one answer covers. A client that wants more asks again, so no query holds a replica up for long. */
public final class QueryLimits {
    public static final int ORDERS_PER_ANSWER = 512;
    public static final int ACCOUNT_IDS_PER_ANSWER = 2_000;

    private QueryLimits() {}
}
