/** The {@code meridian} program, and the one place where roles are put together into nodes. */
package meridian.operator;
