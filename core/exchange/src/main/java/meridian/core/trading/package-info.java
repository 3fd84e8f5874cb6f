/** What happens to an order: checks, matching, margin, settlement, cancels and liquidation. */
package meridian.core.trading;
