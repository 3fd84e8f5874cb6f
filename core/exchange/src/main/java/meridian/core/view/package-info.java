/** Read-only questions about the state, for the roles that serve clients. */
package meridian.core.view;
