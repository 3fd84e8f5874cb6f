/** The commands, in a package for each subject, and what they have in common. */
package meridian.operator.cli;
