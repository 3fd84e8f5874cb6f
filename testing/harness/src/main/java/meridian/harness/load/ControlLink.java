package meridian.harness.load;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;

/** The connection between a benchmark and one of its load processes: JSON documents, each after its length. */
final class ControlLink implements AutoCloseable {
    private static final ObjectMapper JSON = new ObjectMapper();

    /** @param faults known only by {@link Step#FINISH} */
    record Command(Step step, long argument, FaultWindows faults) {}

    private final Socket socket;
    private final DataInputStream in;
    private final DataOutputStream out;

    ControlLink(Socket socket) throws IOException {
        this.socket = socket;
        socket.setTcpNoDelay(true);
        in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        out = new DataOutputStream(socket.getOutputStream());
    }

    void send(Object document) throws IOException {
        byte[] json = JSON.writeValueAsBytes(document);
        out.writeInt(json.length);
        out.write(json);
    }

    /** A patience of zero has no end. */
    <T> T receive(Class<T> type, Duration patience) throws IOException {
        socket.setSoTimeout((int) Math.min(patience.toMillis(), Integer.MAX_VALUE));
        return JSON.readValue(in.readNBytes(in.readInt()), type);
    }

    /** The file is the last thing sent, and runs to the end of the connection. */
    void sendFile(Path file) throws IOException {
        Files.copy(file, out);
    }

    void receiveFile(Path file) throws IOException {
        Files.copy(in, file, StandardCopyOption.REPLACE_EXISTING);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
