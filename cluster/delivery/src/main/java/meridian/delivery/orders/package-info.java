/** What gateway replicas and the front ends for order entry agree on. */
package meridian.delivery.orders;
