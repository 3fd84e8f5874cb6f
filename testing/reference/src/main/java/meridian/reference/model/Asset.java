package meridian.reference.model;

final class Asset {
    final int id;
    final int decimals;
    /** Deposits less withdrawals. */
    long supply;

    long fees;

    Asset(int id, int decimals) {
        this.id = id;
        this.decimals = decimals;
    }
}
