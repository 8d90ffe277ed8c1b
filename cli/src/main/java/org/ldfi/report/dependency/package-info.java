/** What the loss of each service does to a flow, and how many attempts one fault can send to it. */
package org.ldfi.report.dependency;
