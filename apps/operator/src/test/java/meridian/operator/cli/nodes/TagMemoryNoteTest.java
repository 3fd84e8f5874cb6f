package meridian.operator.cli.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TagMemoryNoteTest {
    @Test
    void itWarnsOnlyOfAMemoryOfUnderFiveMinutes() {
        assertThat(TagMemoryNote.text(299, -1)).startsWith("Warning").contains("299 s", "none of an order that traded");
        assertThat(TagMemoryNote.text(300, 7_200)).startsWith("Note").contains("300 s", "120 min");
    }
}
