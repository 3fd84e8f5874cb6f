/**
 * The front end for order entry. It has traders' sockets and no core: requests go from here into the sequence, and certified
 * responses come from two gateway replicas. Start at {@code FrontDesk}, and see docs/front-ends.md.
 */
package meridian.frontend.orders;
