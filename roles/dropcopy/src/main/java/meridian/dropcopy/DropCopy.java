package meridian.dropcopy;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import meridian.core.Core;
import meridian.core.view.AssetView;
import meridian.core.view.InstrumentView;
import meridian.core.view.Listing;
import meridian.delivery.Outlets;
import meridian.delivery.topics.Notations;
import meridian.delivery.topics.ReportCount;
import meridian.platform.NodeRole;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.fix.ExecutionReport.Notation;
import meridian.protocol.sbe.AccessChangingDecoder;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.replica.ReplicaContext;
import meridian.replica.Role;
import meridian.replica.RoleFactory;
import meridian.replica.serve.FrontEnds;
import meridian.replica.serve.PacedLooks;
import org.agrona.DirectBuffer;

/** The drop copy role: supplies each clearing front end with the fills of the firms whose passwords it shows. See docs/drop-copy.md. */
public final class DropCopy implements RoleFactory {
    private static final int LISTING_MICROS = 100;
    private static final int CHANGING_SESSION = Envelope.HEADER_BYTES + AccessChangingDecoder.sessionIdEncodingOffset();

    @Override
    public Set<Channel> channels() {
        return Set.of(Channel.CLEARING);
    }

    @Override
    public Role open(ReplicaContext replica) {
        PacedLooks looks = new PacedLooks(replica);
        FirmReaders readers = new FirmReaders(looks);
        FrontEnds frontEnds = new FrontEnds(
                replica,
                NodeRole.DROPCOPY,
                Channel.CLEARING,
                Map.of(
                        ReportCount.TOPIC,
                        readers::count,
                        Notations.TOPIC,
                        question -> looks.add(
                                question,
                                LISTING_MICROS,
                                DropCopy::notations,
                                found -> Notations.encode(found.notations(), found.delisted()))));
        frontEnds.keepReplaysTo(readers::mayRead);
        return new Publisher(frontEnds.outlets(), looks);
    }

    private record Listed(Map<Integer, Notation> notations, Set<Integer> delisted) {}

    private static Listed notations(Core core) {
        Set<Integer> delisted = new HashSet<>();
        Map<Integer, Notation> notations = new TreeMap<>();
        for (int id = 1; id <= Core.MAX_INSTRUMENT_ID; id++) {
            InstrumentView instrument = core.instrument(id);
            if (instrument != null) {
                if (instrument.status() == InstrumentStatus.Delisted) {
                    delisted.add(id);
                }
                Listing listing = instrument.listing();
                int quoteDecimals = core.asset(listing.quoteAssetId()).decimals();
                notations.put(
                        id,
                        new Notation(
                                listing.symbol(), listing.priceDecimals(), listing.quantityDecimals(), quoteDecimals));
                putAsset(notations, Notations.keyOfBase(id), core.asset(listing.baseAssetId()));
                putAsset(notations, Notations.keyOfQuote(id), core.asset(listing.quoteAssetId()));
            }
        }
        for (int id = 1; id <= Core.MAX_ASSET_ID; id++) {
            putAsset(notations, Notations.keyOfAsset(id), core.asset(id));
        }
        return new Listed(notations, delisted);
    }

    private static void putAsset(Map<Integer, Notation> notations, int key, AssetView asset) {
        if (asset != null) {
            notations.put(key, new Notation(asset.symbol(), 0, 0, asset.decimals()));
        }
    }

    private record Publisher(Outlets outlets, PacedLooks looks) implements Role {
        @Override
        public void onOutput(
                Channel channel, int sessionId, long number, DirectBuffer message, int offset, int length) {
            if (sessionId == Channel.ACCESS_KEY) {
                if (Envelope.templateId(message, offset) == AccessChangingDecoder.TEMPLATE_ID) {
                    outlets.forgetPassword(message.getInt(offset + CHANGING_SESSION, LITTLE_ENDIAN));
                }
                outlets.sendToAll(sessionId, number, message, offset, length);
            } else {
                outlets.sendPrivately(sessionId, number, message, offset, length);
            }
        }

        @Override
        public int poll(long nowNanos) {
            return outlets.poll(nowNanos) + looks.poll(nowNanos);
        }

        @Override
        public void close() {
            outlets.close();
        }
    }
}
