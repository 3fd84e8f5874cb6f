/** The admin port, from both ends: status, metrics, views and actions. */
package meridian.platform.admin;
