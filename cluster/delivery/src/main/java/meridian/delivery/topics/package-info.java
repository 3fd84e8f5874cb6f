/** The questions that the front ends for market data, queries and drop copy put to their own replicas. */
package meridian.delivery.topics;
