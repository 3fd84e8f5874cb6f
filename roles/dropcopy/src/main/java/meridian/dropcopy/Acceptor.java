package meridian.dropcopy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import meridian.core.view.Listing;
import meridian.platform.net.Wire;
import meridian.protocol.Channel;
import meridian.protocol.fix.ExecutionReport.Notation;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.ReserveClearingNumberEncoder;
import meridian.replica.ReplicaContext;
import meridian.replica.Role;
import meridian.replica.serve.ClientServer;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** Hands each clearing stream to the connections that are logged on to it, and gets them their message numbers. */
final class Acceptor implements Role {
    private static final int MAX_CLIENTS = 256;
    private static final int MAX_PER_FIRM = 8;

    private final ReplicaContext replica;
    private final LongSupplier tokens;
    private final ClientServer server;
    private final Int2ObjectHashMap<List<ReportStream>> streamsBySession = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<Notation> notations = new Int2ObjectHashMap<>();
    private final UnsafeBuffer request =
            new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + ReserveClearingNumberEncoder.BLOCK_LENGTH]);
    private final ReserveClearingNumberEncoder reserve =
            new ReserveClearingNumberEncoder().wrapAndApplyHeader(request, 0, new MessageHeaderEncoder());

    Acceptor(ReplicaContext replica, LongSupplier tokens) {
        this.replica = replica;
        this.tokens = tokens;
        this.server = new ClientServer(
                replica, Wire.RAW, MAX_CLIENTS, MAX_PER_FIRM, (port, link) -> new FixSession(port, link, this));
    }

    @Override
    public void onOutput(Channel channel, int sessionId, long number, DirectBuffer message, int offset, int length) {
        List<ReportStream> streams = streamsBySession.get(sessionId);
        for (int index = 0; streams != null && index < streams.size(); index++) {
            streams.get(index).offer(number, message, offset, length);
        }
    }

    @Override
    public int poll(long nowNanos) {
        return server.poll(nowNanos);
    }

    @Override
    public void close() {
        server.close();
    }

    void add(int sessionId, ReportStream stream) {
        streamsBySession.computeIfAbsent(sessionId, id -> new ArrayList<>()).add(stream);
    }

    void remove(int sessionId, ReportStream stream) {
        streamsBySession.get(sessionId).remove(stream);
    }

    /** Asks the sequence for a number in this session's stream. Returns the token that the number will come with. */
    long reserveNumber(int sessionId) {
        long token = tokens.getAsLong();
        reserve.sessionId(sessionId).token(token);
        replica.ingress().service(request, 0, request.capacity());
        return token;
    }

    /** A listing never changes, and is certified before any fill on it. */
    Notation notation(int instrumentId) {
        Notation notation = notations.get(instrumentId);
        if (notation == null) {
            Listing listing = replica.core().instrument(instrumentId).listing();
            notation = new Notation(
                    listing.symbol(),
                    listing.priceDecimals(),
                    listing.quantityDecimals(),
                    replica.core().asset(listing.quoteAssetId()).decimals());
            notations.put(instrumentId, notation);
        }
        return notation;
    }
}
