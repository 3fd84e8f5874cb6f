package meridian.harness.feeds;

import java.util.Collection;

/** Somebody else's FIX engine, unchanged, as the clearing firm with session 2. */
interface StockEngine extends AutoCloseable {
    /** Of the reports that have reached the firm's application. */
    Collection<String> execIds();

    int logons();

    void usePassword(String password);

    /** The application will take this long over the next report. */
    void stall(int millis);

    /** The application will not take the next report, and the engine will say so in a BusinessMessageReject. */
    void refuseNextReport();

    /** How many it has not taken. */
    int refusals();

    @Override
    void close();
}
