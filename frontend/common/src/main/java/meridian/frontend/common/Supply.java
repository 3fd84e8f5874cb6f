package meridian.frontend.common;

/** How a thread's replicas keep it up to date. */
public enum Supply {
    PROMPT(null, false),
    STOPPED("nothing is being sequenced", false),
    BEHIND("its replicas are behind", false),
    CUT_OFF("no output is coming", true),
    SLOW_LINKS("the links to its replicas are slow", true);

    /** Null if there is none. */
    public final String trouble;

    /** If not, most of the role's replicas answer promptly, and the other front ends have only those to choose from too. */
    public final boolean mayBeOwn;

    Supply(String trouble, boolean mayBeOwn) {
        this.trouble = trouble;
        this.mayBeOwn = mayBeOwn;
    }
}
