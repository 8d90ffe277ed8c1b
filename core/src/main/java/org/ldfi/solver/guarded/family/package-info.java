/**
 * The family search: it evaluates many fault sets for many request classes at once, and divides them only where their
 * outcomes may differ.
 *
 * <p>One version of the lineage is compiled to a program, in which spans that differ only in the instances that they
 * call share their evaluations. A family has some request classes and disjoint <em>factors</em>, each a set of faults
 * with the number of them that a fault set has. A factor of shared faults, such as crashes, is a <em>pool</em>, and
 * one of path faults, such as drops, is a <em>region</em>. The search keeps a stack of families, and takes these
 * steps for each:
 *
 * <ol>
 *   <li>It divides the family until none of its sets contains a failing set of a smaller size.
 *   <li>It gives each span a range of durations for each result and each number of faults in each region.
 *   <li>It gives each counter threshold a window of times at which it may be reached. It opens them from none, and
 *       stops once the family is undecided. A window mixes the times of all
 *       runs, so further checks compare a test with the additions of the same run.
 *   <li>It reports a product if every set fails with one cause. The failure tracer runs on a trace without the
 *       children that it does not read, so a change to what it reads needs a matching change here.
 *   <li>Otherwise it divides the classes on the attribute test that the failure depends on most, and then the faults.
 * </ol>
 *
 * <p>Mid-run crashes start as a pool of instances, and become regions once the instances are decided.  Only the lanes give their causes.
 *
 * <p>The divisions affect only the time, provided that the parts cover the family. Once a family is small, each of its
 * sets is derived exactly for all classes at once, with one class in each <em>lane</em>.
 */
package org.ldfi.solver.guarded.family;
