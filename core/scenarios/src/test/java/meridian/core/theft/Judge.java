package meridian.core.theft;

/** Looks at the venue before and after every record. */
interface Judge {
    default void before(Request request) {}

    void after(Request request, boolean rejected);
}
