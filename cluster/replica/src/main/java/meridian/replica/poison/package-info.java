/** The way past a record on which the core throws. docs/agreement.md describes it. */
package meridian.replica.poison;
