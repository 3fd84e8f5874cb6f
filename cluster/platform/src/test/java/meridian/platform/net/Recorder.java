package meridian.platform.net;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Writes down what a handler hears: "open", each frame as text, "close". */
final class Recorder implements LinkHandler {
    final List<String> heard = new ArrayList<>();
    Link link;
    String endReason;
    Consumer<Link> afterFrame = any -> {};

    void say(String... frames) {
        for (String frame : frames) {
            link.send(new UnsafeBuffer(frame.getBytes(StandardCharsets.US_ASCII)), 0, frame.length());
        }
        link.flush();
    }

    @Override
    public void onOpen(Link opened) {
        link = opened;
        heard.add("open");
    }

    @Override
    public void onFrame(Link from, DirectBuffer frame, int offset, int length) {
        heard.add(frame.getStringWithoutLengthAscii(offset, length));
        afterFrame.accept(from);
    }

    @Override
    public void onClose(Link closed, String reason) {
        heard.add("close");
        endReason = reason;
    }
}
