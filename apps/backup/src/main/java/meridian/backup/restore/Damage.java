package meridian.backup.restore;

/** Why a backup cannot be restored as far as was asked. */
final class Damage extends Exception {
    private static final long serialVersionUID = 1;

    /** No restore can go beyond this record. One up to there may still meet other damage. */
    final long limit;

    Damage(long limit, String what) {
        super(what);
        this.limit = limit;
    }
}
