package meridian.replica.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** How far a replica's own word counts at a front end. */
class StandingTest {
    private final Standing standing = new Standing(10, 0, sequence -> 0);

    @Test
    void aWitnessVouchesForWhatItHasAppliedUntilItIsReplaced() {
        standing.onWitnesses(10, true);
        standing.onApplied(12, 0);
        assertThat(standing.attestable()).isEqualTo(12);

        standing.onWitnesses(13, false);
        standing.onApplied(14, 0);
        standing.onCertified(13, true);
        assertThat(standing.attestable()).isZero();
    }

    @Test
    void aNewWitnessCountsOnlyOnceTheOldOnesHaveCertifiedTheChange() {
        standing.onWitnesses(12, true);
        standing.onApplied(14, 0);
        standing.onCertified(11, true);
        assertThat(standing.attestable()).isZero();

        standing.onCertified(12, true);
        assertThat(standing.attestable()).isEqualTo(14);
    }

    @Test
    void aWitnessThatIsFarAheadWaitsForTheOthers() {
        standing.onWitnesses(10, true);
        standing.onApplied(2_000, 0);
        assertThat(standing.attestable()).isZero();

        standing.onCertified(1_990, true);
        assertThat(standing.attestable()).isEqualTo(2_000);
    }
}
