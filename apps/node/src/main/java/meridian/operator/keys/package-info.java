/** Making the certificates of nodes and operators. */
package meridian.operator.keys;
