package meridian.core.trading;

import java.util.List;

/**
 * What a correction needs of one account beyond what it has.
 *
 * @param otherSide of a bust, or 0
 * @param loss what the venue's fee balance pays
 * @param topUp what an isolated pool takes from its cross pool, besides what is gathered
 */
public record Repayment(
        int accountId, int otherSide, int asset, long loss, long topUp, List<Gathering.Part> gathered) {}
