package meridian.replica.certify;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CertifierTest {
    private static final long WRONG = -1;
    private static final long WRONG_OTHERWISE = -2;

    private final ChainHistory own = new ChainHistory(1 << 12, 0, 0);
    private final Certifier certifier = new Certifier(own, new int[] {1, 2, 3});

    @Test
    void outputWaitsForTheSecondOfThreeWitnesses() {
        applyThrough(10);
        agrees(1, 10);
        assertThat(certifier.advance()).isZero();

        agrees(3, 7);
        assertThat(certifier.advance()).isEqualTo(7);
    }

    @Test
    void aWitnessThatRepeatsItselfCountsOnceAndAStrangerNotAtAll() {
        applyThrough(10);
        agrees(1, 9);
        agrees(1, 10);
        agrees(4, 10);

        assertThat(certifier.advance()).isZero();
    }

    @Test
    void anAttestationFromAheadCountsOnlyOnceItCanBeCompared() {
        applyThrough(5);
        agrees(1, 10);
        assertThat(certifier.witnessesAreAhead()).isFalse();
        agrees(2, 10);
        assertThat(certifier.advance()).isZero();
        assertThat(certifier.witnessesAreAhead()).isTrue();

        applyThrough(10);
        assertThat(certifier.advance()).isEqualTo(10);
        assertThat(certifier.witnessesAreAhead()).isFalse();
    }

    @Test
    void aReplicaThatIsAlwaysFarBehindStillMakesProgress() {
        for (long sequence = 100; sequence < 5_000; sequence++) {
            agrees(1, sequence);
            agrees(2, sequence);
        }
        applyThrough(150);

        assertThat(certifier.advance()).isEqualTo(150);
    }

    @Test
    void oneWrongWitnessNeitherStopsNorFencesUs() {
        applyThrough(10);
        certifier.onAttestation(1, 10, WRONG);
        agrees(2, 10);
        agrees(3, 10);

        assertThat(certifier.advance()).isEqualTo(10);
        assertThat(certifier.majorityAgainst()).isEmpty();
    }

    @Test
    void twoWitnessesThatAgreeWithEachOtherOutvoteUs() {
        applyThrough(10);
        certifier.onAttestation(1, 10, WRONG);
        certifier.onAttestation(3, 10, WRONG);
        agrees(2, 10);

        assertThat(certifier.advance()).isZero();
        assertThat(certifier.majorityAgainst()).containsExactly(1, 3);
    }

    @Test
    void twoWitnessesWrongInDifferentWaysStopOutputButFenceNobody() {
        applyThrough(10);
        certifier.onAttestation(1, 10, WRONG);
        certifier.onAttestation(3, 10, WRONG_OTHERWISE);
        agrees(2, 10);

        assertThat(certifier.advance()).isZero();
        assertThat(certifier.disputed()).isTrue();
        assertThat(certifier.majorityAgainst()).isEmpty();
    }

    @Test
    void aDissentThatWasOutvotedIsNoLongerADispute() {
        applyThrough(20);
        certifier.onAttestation(3, 10, WRONG);
        agrees(1, 20);
        certifier.advance();
        assertThat(certifier.disputed()).isTrue();

        agrees(2, 10);
        certifier.advance();
        assertThat(certifier.disputed()).isFalse();
    }

    @Test
    void newWitnessesCannotCertifyTheirOwnAppointment() {
        applyThrough(10);
        certifier.witnessesChanged(5, new int[] {4});
        agrees(4, 10);
        assertThat(certifier.advance()).isZero();

        agrees(1, 5);
        agrees(2, 5);
        assertThat(certifier.advance()).isEqualTo(10);
    }

    @Test
    void dismissedWitnessesCertifyNothingBeyondTheirDismissal() {
        applyThrough(10);
        certifier.witnessesChanged(5, new int[] {4});
        agrees(1, 10);
        agrees(2, 10);

        assertThat(certifier.advance()).isEqualTo(5);
    }

    @Test
    void anOldSiteThatRanOnDoesNotFenceThePromotedOne() {
        applyThrough(4);
        certifier.onAttestation(1, 8, WRONG);
        certifier.onAttestation(2, 8, WRONG);
        certifier.witnessesPromoted(5, new int[] {4});
        applyThrough(10);
        agrees(4, 10);

        assertThat(certifier.advance()).isEqualTo(10);
        assertThat(certifier.majorityAgainst()).isEmpty();

        certifier.witnessesChanged(10, new int[] {1, 2, 4});
        certifier.advance();
        assertThat(certifier.majorityAgainst()).as("after a move back").isEmpty();
    }

    private void applyThrough(long last) {
        for (long sequence = own.newest() + 1; sequence <= last; sequence++) {
            own.add(sequence, sequence * 31);
            own.publish();
        }
    }

    private void agrees(int witness, long sequence) {
        certifier.onAttestation(witness, sequence, sequence * 31);
    }
}
