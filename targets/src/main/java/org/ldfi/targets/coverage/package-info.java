/** The kinds of coverage gaps on real services, and their waivers. */
package org.ldfi.targets.coverage;
