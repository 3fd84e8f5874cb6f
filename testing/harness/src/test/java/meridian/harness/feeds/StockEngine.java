package meridian.harness.feeds;

import java.util.Collection;

/** Somebody else's FIX engine, unchanged, as the clearing firm with session 2. */
interface StockEngine extends AutoCloseable {
    /** Of the reports that have reached the firm's application. */
    Collection<String> execIds();

    /** The Text, Quantity and Symbol of each CollateralReport. */
    Collection<String> balanceChanges();

    Collection<Long> reportNumbers();

    /** The Text of each Logout and TradeCaptureReportRequestAck that has reached it. */
    Collection<String> texts();

    int logons();

    /** As its operator would, by hand. */
    void setExpected(int msgSeqNum);

    /** For an engine whose session is for recovery. */
    void fetch(long first, long last);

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
