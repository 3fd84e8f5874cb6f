/** The exchange itself, as a function from the sequence to its outputs. Start at {@link meridian.core.Core}. */
package meridian.core;
