/** Saving and loading the logical state. */
package meridian.core.snapshot;
