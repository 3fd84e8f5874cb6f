/** A running cluster, as seen through its admin ports. */
package meridian.operator.cluster;
