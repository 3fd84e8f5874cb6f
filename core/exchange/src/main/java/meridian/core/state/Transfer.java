package meridian.core.state;

import meridian.protocol.sbe.TransferKind;

/** A transfer's contents. The account is 0 for the fee balance and for the insurance fund. */
public record Transfer(TransferKind kind, int accountId, int assetId, long amount) {}
