package meridian.marketdata;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import meridian.core.Core;
import meridian.marketdata.display.Display;
import meridian.marketdata.snapshot.Snapshots;
import meridian.platform.Setting;
import meridian.platform.net.Wire;
import meridian.protocol.Channel;
import meridian.replica.ReplicaContext;
import meridian.replica.Role;
import meridian.replica.serve.ClientServer;
import org.agrona.DirectBuffer;

/** Hands each instrument's certified feed to its subscriptions. */
final class Publisher implements Role {
    private final List<List<Subscription>> byInstrument = Stream.<List<Subscription>>generate(ArrayList::new)
            .limit(Core.MAX_INSTRUMENT_ID + 1)
            .toList();
    private final Snapshots snapshots;
    private final Display display;
    private final ClientServer server;

    Publisher(ReplicaContext replica) {
        snapshots = new Snapshots(replica);
        display = new Display(replica);
        int maxClients = (int) replica.node().cluster().get(Setting.MARKETDATA_CONNECTIONS);
        server = new ClientServer(
                replica,
                Wire.SOUP,
                maxClients,
                maxClients,
                (port, link) -> new Subscriber(port, link, this, snapshots));
    }

    @Override
    public void onOutput(Channel channel, int instrumentId, long number, DirectBuffer message, int offset, int length) {
        snapshots.onFeed(instrumentId, message, offset);
        display.onFeed(instrumentId, message, offset);
        List<Subscription> subscriptions = byInstrument.get(instrumentId);
        for (int index = 0; index < subscriptions.size(); index++) {
            subscriptions.get(index).offer(number, message, offset, length);
        }
    }

    @Override
    public int poll(long nowNanos) {
        return snapshots.poll(nowNanos) + server.poll(nowNanos) + display.poll(nowNanos);
    }

    @Override
    public void close() {
        server.close();
    }

    void add(Subscription subscription) {
        byInstrument.get(subscription.instrumentId()).add(subscription);
    }

    void remove(Subscription subscription) {
        byInstrument.get(subscription.instrumentId()).remove(subscription);
    }
}
