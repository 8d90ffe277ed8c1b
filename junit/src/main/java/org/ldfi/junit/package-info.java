/** The JUnit 5 extension that searches a simulation for failing fault sets. */
package org.ldfi.junit;
