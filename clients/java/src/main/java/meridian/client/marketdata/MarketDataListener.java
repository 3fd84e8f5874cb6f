package meridian.client.marketdata;

import java.net.InetSocketAddress;
import meridian.client.connection.ConnectionListener;
import meridian.protocol.sbe.RefusalReason;
import org.agrona.DirectBuffer;

/** Called on the thread that polls the network. Messages include their SBE header and are valid only during the call. */
@FunctionalInterface
public interface MarketDataListener extends ConnectionListener {
    /**
     * Each instrument's messages, in order and once. A snapshot that a failover cuts short starts again with a new {@code
     * SnapshotStart}.
     */
    void onMessage(int instrumentId, DirectBuffer message, int offset, int length);

    /** For a client that goes {@linkplain MarketDataClient#byRecord by record}, in place of {@link #onMessage} for all but snapshots and conflated levels. */
    default void onRecord(int instrumentId, FeedRecord record) {
        record.forEach((message, offset, length) -> onMessage(instrumentId, message, offset, length));
    }

    /** The subscription has ended. After {@code NoLongerRetained} or {@code HistoryLost}, subscribe again from a snapshot. */
    default void onRefused(int instrumentId, RefusalReason reason, long oldestNumber) {}

    /** Every message as it came off the wire, before any check: for audit. */
    default void onReceived(InetSocketAddress replica, DirectBuffer message, int offset, int length) {}
}
