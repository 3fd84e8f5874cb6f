/** Operators' requests, logins, witnesses and the switch of rules. */
package meridian.core.admin;
