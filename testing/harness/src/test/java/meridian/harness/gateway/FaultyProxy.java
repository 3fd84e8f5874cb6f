package meridian.harness.gateway;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import meridian.platform.Daemons;
import org.agrona.CloseHelper;

/** Stands between one client and the gateways, and fails at a chosen SoupBinTCP packet, which is lost. */
final class FaultyProxy implements AutoCloseable {
    private record Fault(byte packetType, boolean silently, CompletableFuture<Void> happened) {}

    private final List<ServerSocket> listeners = new ArrayList<>();
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private Fault planned;
    private boolean down;

    FaultyProxy(List<InetSocketAddress> gateways) throws IOException {
        for (InetSocketAddress gateway : gateways) {
            ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
            listeners.add(listener);
            inBackground(() -> accept(listener, gateway));
        }
    }

    List<InetSocketAddress> addresses() {
        return listeners.stream()
                .map(listener -> (InetSocketAddress) listener.getLocalSocketAddress())
                .toList();
    }

    /** Closes every connection, and any new one until {@link #mend}. */
    synchronized void cut() {
        down = true;
        sockets.forEach(CloseHelper::quietClose);
    }

    /** Cuts in place of passing on the next packet of the type. */
    synchronized CompletableFuture<Void> cutAt(byte packetType) {
        planned = new Fault(packetType, false, new CompletableFuture<>());
        return planned.happened();
    }

    /** From the next packet of the type on, its connection stays open and carries nothing. Others work. */
    synchronized CompletableFuture<Void> freezeAt(byte packetType) {
        planned = new Fault(packetType, true, new CompletableFuture<>());
        return planned.happened();
    }

    synchronized void mend() {
        down = false;
    }

    private void accept(ServerSocket listener, InetSocketAddress gateway) {
        try {
            while (true) {
                connect(listener.accept(), gateway);
            }
        } catch (IOException closed) {
            // The test is over.
        }
    }

    private synchronized void connect(Socket client, InetSocketAddress address) throws IOException {
        if (down) {
            client.close();
            return;
        }
        Socket gateway = new Socket(address.getAddress(), address.getPort());
        sockets.addAll(List.of(client, gateway));
        CompletableFuture<Void> frozen = new CompletableFuture<>();
        inBackground(() -> forward(client, gateway, frozen));
        inBackground(() -> forward(gateway, client, frozen));
    }

    private void forward(Socket from, Socket to, CompletableFuture<Void> frozen) {
        try {
            to.setTcpNoDelay(true);
            DataInputStream in = new DataInputStream(from.getInputStream());
            while (true) {
                byte[] packet = new byte[in.readUnsignedShort()];
                in.readFully(packet);
                if (failsAt(packet[0])) {
                    frozen.complete(null);
                }
                if (!frozen.isDone()) {
                    ByteBuffer framed = ByteBuffer.allocate(Short.BYTES + packet.length);
                    to.getOutputStream()
                            .write(framed.putShort((short) packet.length)
                                    .put(packet)
                                    .array());
                }
            }
        } catch (IOException ended) {
            if (!frozen.isDone()) {
                CloseHelper.quietClose(to);
            }
        }
    }

    private synchronized boolean failsAt(byte packetType) {
        if (planned == null || planned.packetType() != packetType) {
            return false;
        }
        if (!planned.silently()) {
            cut();
        }
        planned.happened().complete(null);
        planned = null;
        return true;
    }

    private static void inBackground(Runnable work) {
        new Daemons("proxy").newThread(work).start();
    }

    @Override
    public void close() {
        listeners.forEach(CloseHelper::quietClose);
        cut();
    }
}
