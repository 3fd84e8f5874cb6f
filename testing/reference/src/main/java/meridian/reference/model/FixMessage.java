package meridian.reference.model;

import meridian.protocol.sbe.FixRequestDecoder;
import meridian.protocol.sbe.RejectReason;

/** A {@code FixRequest} that is in turn (section 17).
 *
 * @param flaw null if it has none
 * @param subject the order that a refusal or a status describes, or null
 * @param copiesAnOrder whether an order has taken the tag of check 1
 * @param repeated the earlier rejection that it is given, or null
 */
record FixMessage(
        FixRequestDecoder fields, RejectReason flaw, Order subject, boolean copiesAnOrder, Tags.Refusal repeated) {}
