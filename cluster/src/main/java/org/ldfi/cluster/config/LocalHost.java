package org.ldfi.cluster.config;

import java.net.InetAddress;
import java.net.UnknownHostException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The machine of this process. */
public final class LocalHost {
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalHost.class);

    private LocalHost() {}

    /** Returns the host name, or an empty string if that does not resolve. */
    public static String findHostName() {
        try {
            return InetAddress.getLocalHost().getHostName();
        } catch (UnknownHostException exception) {
            LOGGER.warn(
                    "this machine's name does not resolve, so only a Linux boot id tells it from other such machines: {}",
                    exception.getMessage());
            return "";
        }
    }
}
