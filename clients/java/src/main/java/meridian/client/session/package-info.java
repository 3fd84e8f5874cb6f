/**
 * Order entry without a thread: one session through any number of gateways. The blocking clients and the load
 * generator are both built on it.
 */
package meridian.client.session;
