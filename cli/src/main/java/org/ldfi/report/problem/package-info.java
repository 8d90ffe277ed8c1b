/** Groups findings into problems: one place to change, with the change in a sentence. */
package org.ldfi.report.problem;
