package org.ldfi.targets.http.proxy;

/**
 * A command to a plain TCP service, or a WebSocket message, that arrived between runs.
 *
 * @param text the call's name and the first words of the command, without numbers and ids
 */
public record IdleCommand(String callName, String text) {}
