/** The decisions in which versions of the rules differ. */
package meridian.core.rules;
