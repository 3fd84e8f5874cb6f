/** Connections to the roles that only read, and the choice of the next server, which order entry shares. */
package meridian.client.connection;
