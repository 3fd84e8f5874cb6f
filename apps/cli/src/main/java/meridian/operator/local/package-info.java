/** Clusters whose processes run on this machine, and the binaries that they run. */
package meridian.operator.local;
