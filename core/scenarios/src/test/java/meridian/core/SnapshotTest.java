package meridian.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.zip.CRC32C;
import meridian.core.fixture.Cores;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Tape;
import org.junit.jupiter.api.Test;

class SnapshotTest {
    private final Tape tape = Cores.generate(5, 60_000);
    private final Tape.Player player = tape.player();
    private final Core core = new Core(Cores.DEAF);

    @Test
    void aCoreRestoredAgainAndAgainAndReadingAheadEndsLikeOneThatWasNot() throws IOException {
        Core restored = new Core(Cores.DEAF);
        Tape.Player secondPlayer = tape.player();
        while (player.hasMore()) {
            player.play(3_000, core);
            ReadAhead readAhead = restored.readingAhead(restored);
            secondPlayer.play(3_000, readAhead);
            readAhead.flush();

            assertThat(Cores.snapshot(restored)).isEqualTo(Cores.snapshot(core));
            restored = Cores.copy(restored);
            assertThat(restored.chain()).isEqualTo(core.chain());
            Exchange.checkInvariants(restored);
        }
        assertThat(Cores.dump(restored)).isEqualTo(Cores.dump(core));
    }

    @Test
    void aSnapshotWithAnyByteChangedOrMissingIsRefused() throws IOException {
        player.play(2_000, core);
        byte[] snapshot = Cores.snapshot(core);

        for (int index = 0; index < snapshot.length; index += index < 16 ? 1 : 97) {
            byte[] changed = snapshot.clone();
            byte[] cut = Arrays.copyOf(snapshot, index);
            changed[index] ^= (byte) (1 << index % 8);
            assertThatThrownBy(() -> Cores.load(changed)).isInstanceOf(IOException.class);
            assertThatThrownBy(() -> Cores.load(cut)).isInstanceOf(IOException.class);
        }
    }

    @Test
    void aSnapshotWhoseChecksumWasMadeOverWrongBytesIsRefusedByItsHash() throws IOException {
        byte[] snapshot = Cores.snapshot(new Exchange(1).core);
        int supplyOfTheSecondAsset = new String(snapshot, StandardCharsets.ISO_8859_1).indexOf("\4\2\0\0\0") + 3;
        snapshot[supplyOfTheSecondAsset] = 2;
        CRC32C checksum = new CRC32C();
        checksum.update(snapshot, 8, snapshot.length - 8);
        ByteBuffer.wrap(snapshot).putInt(4, (int) checksum.getValue());

        assertThatThrownBy(() -> Cores.load(snapshot))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("state hash");
    }
}
