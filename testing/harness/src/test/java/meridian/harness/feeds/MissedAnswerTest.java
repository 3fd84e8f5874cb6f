package meridian.harness.feeds;

import static meridian.harness.feeds.Listings.PASSWORD;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;

/** A replica sends a firm's messages only on a link that has shown its password, so live output can lack the answer to a Logon. */
class MissedAnswerTest extends DropCopyScene {
    @Test
    void aLogonIsAnsweredThoughOneReplicaDiesAndTheOtherWasLate() {
        ScriptedFrontEnd frontEnd = venue.frontEnds.get(0);
        ScriptedReplica late = venue.replicas.get(1);
        late.frozen = true;
        frontEnd.heldInput = new ArrayList<>();
        Firm firm = new Firm(FIRM, PASSWORD, logon -> {});
        venue.runUntil("the Logon to be offered", () -> !frontEnd.heldInput.isEmpty());

        venue.replicas.get(0).fence();
        frontEnd.releaseInput();
        venue.run(5);
        late.frozen = false;

        firm.expect("3 A");
    }
}
