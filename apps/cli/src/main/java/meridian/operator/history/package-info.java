/** Answers questions about the past by replaying it, away from the running replicas. */
package meridian.operator.history;
