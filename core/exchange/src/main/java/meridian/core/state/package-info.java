/** A table for each kind of record, its cursor, and the books built on them. */
package meridian.core.state;
