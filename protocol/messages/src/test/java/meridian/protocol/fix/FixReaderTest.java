package meridian.protocol.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

class FixReaderTest {
    @Test
    void readersThatShareAWorkspaceEachGetTheirOwnMessageWhereverItIsCut() {
        FixWriter alices =
                new FixWriter("ALICE", Fix.ORDERS).begin(Fix.TEST_REQUEST, 1, 0).text(Tag.TEST_REQ_ID, "hers");
        FixWriter bobs =
                new FixWriter("BOB", Fix.ORDERS).begin(Fix.HEARTBEAT, 1, 0).text(Tag.TEXT, "longer than hers");
        var hers = alices.finish();
        var his = bobs.finish();
        FixReader.Workspace shared = new FixReader.Workspace();
        List<String> heard = new ArrayList<>();
        FixReader alice = new FixReader(
                shared, message -> heard.add(message.text(Tag.TEST_REQ_ID) + message.has(Tag.TEXT)), Assertions::fail);
        FixReader bob = new FixReader(shared, message -> heard.add(message.text(Tag.TEXT)), Assertions::fail);

        for (int cut = 1; cut < alices.length(); cut++) {
            heard.clear();
            alice.read(hers, alices.offset(), cut);
            bob.read(his, bobs.offset(), bobs.length());
            alice.read(hers, alices.offset() + cut, alices.length() - cut);
            assertThat(heard).containsExactly("longer than hers", "hersfalse");
        }
    }
}
