package meridian.platform.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PortBlocksTest {
    private static final int FIRST_PORT = 18_048;
    private static final int END_PORT = 32_768;
    private static final int BLOCKS = 115;
    private static final int GROUPS_PER_BLOCK = 15;

    private final Set<Integer> claimed = new HashSet<>();
    private final Set<Integer> listening = new HashSet<>();

    @Test
    void processesThatStartClusterAfterClusterKeepToTheirShares() {
        Set<Integer> ofOthers = new HashSet<>();
        for (int i = 1; i <= 12; i++) {
            Set<Integer> own = Set.copyOf(take(process(), 5_000));
            assertThat(own).hasSize(8 * GROUPS_PER_BLOCK).noneMatch(ofOthers::contains);
            assertThat(claimed).hasSize(8 * i).doesNotContainAnyElementsOf(own);
            ofOthers.addAll(own);
        }
    }

    @Test
    void aGroupIsHandedOutAgainOnlyAfterAllTheOthers() {
        PortBlocks process = process();
        List<Integer> first = take(process, 8 * GROUPS_PER_BLOCK);
        assertThat(take(process, first.size())).isEqualTo(first).doesNotHaveDuplicates();
    }

    @Test
    void aProcessMakesDoWithItsOwnBlockWhenOthersHaveAllTheRest() {
        PortBlocks process = process();
        List<Integer> own = take(process, GROUPS_PER_BLOCK);
        listen(process(), (BLOCKS - 1) * GROUPS_PER_BLOCK);
        assertThat(claimed).hasSize(BLOCKS);

        assertThat(take(process, 500)).isSubsetOf(own);
    }

    @Test
    void aProcessThatFoundNoPortsFindsThemOnceTheyAreFree() {
        PortBlocks process = process();
        List<Integer> all = listen(process, BLOCKS * GROUPS_PER_BLOCK);
        for (int i = 0; i < 2 * GROUPS_PER_BLOCK; i++) {
            assertThatThrownBy(process::next).hasMessage("no free ports between 18048 and 32768");
        }

        listening.remove(all.get(700));
        assertThat(process.next()).isEqualTo(all.get(700));
    }

    private PortBlocks process() {
        return new PortBlocks(FIRST_PORT, END_PORT, claimed::add, port -> !listening.contains(port));
    }

    private static List<Integer> take(PortBlocks process, int groups) {
        return Stream.generate(process::next).limit(groups).toList();
    }

    private List<Integer> listen(PortBlocks process, int groups) {
        for (int i = 0; i < groups; i++) {
            assertThat(listening.add(process.next())).isTrue();
        }
        return List.copyOf(listening);
    }
}
