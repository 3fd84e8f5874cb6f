/** The demonstration: trading through the death of a leader, on a cluster of its own. */
package meridian.operator.demo;
