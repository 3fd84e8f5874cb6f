package meridian.core.state;

/** Whether anything has been left for the end of a record. Few records leave anything, and this spares the others a visit to each list. */
public final class LooseEnds {
    private boolean any;

    public void note() {
        any = true;
    }

    /** Whether any has been noted since the last call. */
    public boolean take() {
        boolean noted = any;
        any = false;
        return noted;
    }
}
