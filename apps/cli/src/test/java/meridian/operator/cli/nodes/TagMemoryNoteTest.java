package meridian.operator.cli.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TagMemoryNoteTest {
    @Test
    void itWarnsBeforeAnybodyIsRefusedAndOtherwiseSaysHowFarBackTagsGo() {
        assertThat(TagMemoryNote.text(79, -1, -1)).isEmpty();
        assertThat(TagMemoryNote.text(80, -1, -1).orElseThrow())
                .startsWith("Warning")
                .contains("80%");
        assertThat(TagMemoryNote.text(79, 400, -1).orElseThrow())
                .startsWith("Note")
                .contains("400 s", "none of an order that traded");
        assertThat(TagMemoryNote.text(79, 300, 7_200).orElseThrow())
                .startsWith("Note")
                .contains("300 s", "120 min");
    }
}
