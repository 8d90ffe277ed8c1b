/** Describes a system under test ({@link org.ldfi.target.TargetSpec}) and opens targets for it. */
package org.ldfi.target;
