package meridian.harness.feeds;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.client.marketdata.LocalBook;
import meridian.client.marketdata.MarketDataListener;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.RefusalReason;
import meridian.protocol.sbe.SubscribedDecoder;
import org.agrona.DirectBuffer;

/** Keeps the books, and everything that came off the wire. */
final class Subscriber implements MarketDataListener {
    final List<DirectBuffer> received = new ArrayList<>();
    final List<String> refusals = new ArrayList<>();
    final List<String> disconnections = new ArrayList<>();
    final List<String> warnings = new ArrayList<>();
    String failure;

    private final Map<Integer, LocalBook> books = new HashMap<>();

    LocalBook book(int instrumentId) {
        return books.computeIfAbsent(instrumentId, absent -> new LocalBook());
    }

    @Override
    public void onMessage(int instrumentId, DirectBuffer message, int offset, int length) {
        book(instrumentId).apply(message, offset, length);
    }

    @Override
    public void onReceived(InetSocketAddress replica, DirectBuffer message, int offset, int length) {
        if (Envelope.templateId(message, offset) != SubscribedDecoder.TEMPLATE_ID) {
            received.add(ScriptedVenue.copy(message, offset, length));
        }
    }

    @Override
    public void onRefused(int instrumentId, RefusalReason reason, long oldestNumber) {
        refusals.add(instrumentId + " " + reason + " " + oldestNumber);
    }

    @Override
    public void onDisconnected(InetSocketAddress replica, String reason) {
        disconnections.add(reason);
    }

    @Override
    public void onUnavailable(InetSocketAddress replica, String reason) {
        warnings.add(reason);
    }

    @Override
    public void onFailed(String reason) {
        failure = reason;
    }
}
