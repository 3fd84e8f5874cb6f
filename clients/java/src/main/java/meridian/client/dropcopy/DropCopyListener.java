package meridian.client.dropcopy;

import java.net.InetSocketAddress;
import meridian.client.connection.ConnectionListener;
import org.agrona.DirectBuffer;

/**
 * Called on the thread that polls the network. Each ExecutionReport comes as an SBE {@code ClearingFill} with its header,
 * valid only during the call, and with its time cut to whole milliseconds. Its {@code sinceLastReport} is always 0.
 * It is known for good by {@code executionId}, {@code side} and {@code timeline} together, which make up its ExecID.
 * Read its order's tag with {@link meridian.protocol.fix.ExecutionReport#tagOf}, since a fill without one ends before that field.
 */
@FunctionalInterface
public interface DropCopyListener extends ConnectionListener {
    /**
     * In order and once. Keep {@code number + 1} with the fill, to start from after a restart.
     */
    void onFill(long number, DirectBuffer fill, int offset, int length);

    /** Likewise for a CollateralReport, which comes as a {@code ClearingBalanceChanged}. */
    default void onBalanceChanged(long number, DirectBuffer change, int offset, int length) {}

    /** Every report, of either template, as it came off the wire, even a repeat or one beyond a gap: for audit. */
    default void onReceived(
            InetSocketAddress replica,
            long number,
            boolean possibleDuplicate,
            DirectBuffer fill,
            int offset,
            int length) {}
}
