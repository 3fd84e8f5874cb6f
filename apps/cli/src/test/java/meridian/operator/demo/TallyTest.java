package meridian.operator.demo;

import static org.assertj.core.api.Assertions.assertThat;

import meridian.client.Response;
import meridian.protocol.sbe.RejectReason;
import org.junit.jupiter.api.Test;

class TallyTest {
    @Test
    void rejectionsAreCountedByTheirReason() {
        Tally seller = new Tally();
        Tally buyer = new Tally();
        assertThat(Tally.whyRejected(seller, buyer)).isEmpty();

        Response late = new Response.Rejected(new Response.Header(1, 1, 1, 1), RejectReason.DeadlinePassed, 0, 0, 0);
        seller.accept(late);
        buyer.accept(late);
        buyer.countRefusal();

        assertThat(Tally.whyRejected(seller, buyer))
                .isEqualTo(" (2 DeadlinePassed; 1 not sent, because too many were waiting)");
    }
}
