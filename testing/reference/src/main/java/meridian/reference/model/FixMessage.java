package meridian.reference.model;

import meridian.protocol.sbe.FixRequestDecoder;
import meridian.protocol.sbe.RejectReason;

/** A {@code FixRequest} that is in turn (section 17).
 *
 * @param flaw null if it has none
 * @param subject the order that a refusal or a status describes, or null
 */
record FixMessage(FixRequestDecoder fields, RejectReason flaw, Order subject) {}
