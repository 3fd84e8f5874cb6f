package meridian.history.rows;

import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.OutputHandler;
import meridian.protocol.sbe.InstrumentUpdateDecoder;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.IntArrayList;

/** The responses and price updates of one record. They wait here because the core's views may be used only between records. */
public final class RecordOutput implements OutputHandler {
    private final ExpandableArrayBuffer bytes = new ExpandableArrayBuffer();
    private final IntArrayList keys = new IntArrayList();
    private final IntArrayList offsets = new IntArrayList();
    private int end;

    @Override
    public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        if (channel == Channel.RESPONSE
                || Envelope.templateId(message, offset) == InstrumentUpdateDecoder.TEMPLATE_ID) {
            keys.addInt(key);
            offsets.addInt(end);
            bytes.putBytes(end, message, offset, length);
            end += length;
        }
    }

    int count() {
        return keys.size();
    }

    /** The session, or the instrument. */
    int key(int index) {
        return keys.getInt(index);
    }

    DirectBuffer bytes() {
        return bytes;
    }

    int offset(int index) {
        return offsets.getInt(index);
    }

    void clear() {
        keys.clear();
        offsets.clear();
        end = 0;
    }
}
