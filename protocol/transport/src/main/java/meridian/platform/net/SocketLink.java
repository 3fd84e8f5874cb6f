package meridian.platform.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;

/**
 * A link that reads and writes its Linux socket itself, and uses Netty only for the system calls. Among thousands of
 * links, each of the dozen objects of a Netty channel would be a cache miss for every message (journal/034).
 */
final class SocketLink extends FramedLink implements EpollIoHandle {
    private static final int PEER_IS_GONE = EpollIoOps.EPOLLRDHUP.value() | EpollIoOps.EPOLLERR.value();

    private static final int IPPROTO_IP = 0;
    private static final int IP_LOCAL_PORT_RANGE = 51;
    /** The highest port in the upper half and the lowest in the lower. The system's own range still applies. */
    private static final int ALL_PORTS = 65_535 << Short.SIZE | 1;

    private Socket socket;
    private IoRegistration registration;
    private Future<?> connectTimeout;
    private boolean awaitsRoom;
    private long readNanos;
    private long sealedBytes;
    /** The queue's head is kept apart, since it is nearly always the only one. */
    private ByteBuf writing;

    private Queue<ByteBuf> behind;

    SocketLink(
            NettyClientNetwork network,
            Wire wire,
            LinkHandler handler,
            InetSocketAddress port,
            InetSocketAddress remoteAddress,
            boolean accepted) {
        super(network, wire, handler, port, remoteAddress, accepted);
    }

    @Override
    void takeOver(Channel accepted) {
        try {
            register((Socket) ((UnixChannel) accepted).fd());
            watch();
            onConnected();
        } catch (IOException | RuntimeException e) {
            end(e);
        }
    }

    @Override
    void startConnecting() {
        try {
            InetSocketAddress address = resolvedAddress();
            register(Socket.newSocketStream());
            useEveryLocalPort();
            if (wire == Wire.PEER) {
                CongestionControl.avoidBbr(socket);
            }
            socket.connect(address);
            connectTimeout = network.loop()
                    .schedule(
                            () -> end("connection timed out: " + address),
                            NettyClientNetwork.CONNECT_TIMEOUT_MILLIS,
                            TimeUnit.MILLISECONDS);
            registration.submit(EpollIoOps.EPOLLOUT);
        } catch (IOException | RuntimeException e) {
            end(e); // Having no file descriptor left is a runtime exception.
        }
    }

    /**
     * Unless it is given a range, Linux tries every even port before any odd one. From about 14,000 connections to one
     * server on, that makes each further one take 200 µs, and a dead gateway's clients come by the thousand.
     */
    private void useEveryLocalPort() {
        try {
            socket.setIntOpt(IPPROTO_IP, IP_LOCAL_PORT_RANGE, ALL_PORTS);
        } catch (IOException olderKernel) {
            return; // It is only slower.
        }
    }

    private void register(Socket opened) throws IOException {
        socket = opened;
        socket.setTcpNoDelay(true);
        registration = network.loop().register(this).syncUninterruptibly().getNow();
    }

    private void watch() {
        int events = PEER_IS_GONE
                | (isPaused() ? 0 : EpollIoOps.EPOLLIN.value())
                | (awaitsRoom ? EpollIoOps.EPOLLOUT.value() : 0);
        registration.submit(EpollIoOps.valueOf(events));
    }

    @Override
    public FileDescriptor fd() {
        return socket;
    }

    @Override
    public void handle(IoRegistration from, IoEvent event) {
        if (network.isIsolated()) {
            return; // It began while this poll was waiting. The event comes again afterwards.
        }
        int events = ((EpollIoEvent) event).ops().value();
        try {
            if (connectTimeout != null) {
                finishConnecting();
                return;
            }
            if ((events & ~EpollIoOps.EPOLLOUT.value()) != 0) {
                read((events & PEER_IS_GONE) != 0);
            }
            if (awaitsRoom && (events & EpollIoOps.EPOLLOUT.value()) != 0 && !network.holdsBack(this)) {
                writeQueued();
                flush();
            }
        } catch (IOException e) {
            end(e);
        }
    }

    private void finishConnecting() throws IOException {
        if (socket.finishConnect()) {
            connectTimeout.cancel(false);
            connectTimeout = null;
            watch();
            onConnected();
        }
    }

    /** Once the peer is gone, what it sent is read to the end even during a pause, or epoll would report it for ever. */
    private void read(boolean peerIsGone) throws IOException {
        if (wire != Wire.PEER) {
            readNanos = network.crowd().onRead(readNanos);
        }
        ByteBuf bytes = network.buffers().forReading();
        for (int reads = 0;
                reads < NettyClientNetwork.READS_PER_POLL && !hasEnded() && (peerIsGone || !isPaused());
                reads++) {
            int length = socket.recvAddress(bytes.memoryAddress(), 0, largestReadBytes());
            if (length < 0) {
                end(LinkHandler.HUNG_UP);
            } else if (length > 0) {
                onBytes(bytes.setIndex(0, length));
            }
            if (length < largestReadBytes() && !peerIsGone) {
                return;
            }
        }
    }

    @Override
    void queue(ByteBuf sealed) {
        sealedBytes += sealed.readableBytes();
        if (writing == null) {
            writing = sealed;
            return;
        }
        if (behind == null) {
            behind = new ArrayDeque<>();
        }
        behind.add(sealed);
    }

    @Override
    void writeQueued() {
        try {
            while (writing != null && writeSome()) {
                dropWriting();
            }
        } catch (IOException e) {
            // Nothing may follow the gap. The link ends once the peer's last words have been read.
            CloseHelper.quietClose(socket::shutdown);
            dropQueued();
        }
        if (awaitsRoom != (writing != null)) {
            awaitsRoom = writing != null;
            watch();
        }
    }

    /** Returns whether the buffer is now empty. */
    private boolean writeSome() throws IOException {
        checkSeal(writing);
        int written = socket.sendAddress(writing.memoryAddress(), writing.readerIndex(), writing.writerIndex());
        sealedBytes -= written;
        return !writing.skipBytes(written).isReadable();
    }

    private void dropWriting() {
        network.buffers().giveBack(writing);
        writing = behind == null ? null : behind.poll();
    }

    private void dropQueued() {
        while (writing != null) {
            dropWriting();
        }
        sealedBytes = 0;
    }

    @Override
    long sealedBytes() {
        return sealedBytes;
    }

    @Override
    boolean awaitsRoom() {
        return awaitsRoom;
    }

    @Override
    int receivedBytes() {
        return socket == null ? 0 : ReceiveQueue.bytes(socket);
    }

    @Override
    void onPauseChanged() {
        if (registration != null && connectTimeout == null) {
            watch();
        }
    }

    @Override
    void closeSocket() {
        dropQueued();
        awaitsRoom = false;
        if (connectTimeout != null) {
            connectTimeout.cancel(false);
            connectTimeout = null;
        }
        if (registration != null) {
            registration.cancel();
            registration = null;
        }
        if (socket != null) {
            CloseHelper.quietClose(socket::close);
        }
    }
}
