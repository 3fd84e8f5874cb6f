/**
 * Agreement before output: witnesses attest their hashes, and every replica works out how far a majority shares its
 * own (docs/agreement.md).
 */
package meridian.replica.certify;
