package meridian.stream.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import meridian.platform.net.Link;
import meridian.protocol.RecordKind;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class OutboxTest {
    private static final Link NOWHERE = (Link) Proxy.newProxyInstance(
            Link.class.getClassLoader(), new Class<?>[] {Link.class}, (link, method, all) -> null);

    private final Outbox outbox = new Outbox(1);
    private long committed;

    @Test
    void everyNewLeaderGetsTheBacklogInRoundsThatDouble() {
        UnsafeBuffer payload = new UnsafeBuffer(new byte[100]);
        while (outbox.pendingBytes() < 200 * Batch.MAX_BYTES) {
            outbox.batchWithRoomFor(100).add(RecordKind.REQUEST, 1, 1, 1, payload, 0, 100);
        }
        assertThat(batchesInRounds(6)).containsExactly(1, 2, 4, 8, 16, 17);

        outbox.send(NOWHERE);
        outbox.rewind();

        assertThat(batchesInRounds(3)).containsExactly(1, 2, 4);
    }

    private List<Integer> batchesInRounds(int rounds) {
        List<Integer> batches = new ArrayList<>();
        for (int round = 0; round < rounds; round++) {
            int sent = outbox.send(NOWHERE);
            batches.add(sent);
            committed += sent;
            outbox.onCommitted(committed);
        }
        return batches;
    }
}
