/**
 * Runs a starting replica's code on a scratch venue, so that it is compiled before the first client arrives
 * (journal/064).
 */
package meridian.operator.warmup;
