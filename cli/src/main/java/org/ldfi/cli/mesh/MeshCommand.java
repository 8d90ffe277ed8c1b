package org.ldfi.cli.mesh;

import picocli.CommandLine.Command;

/** The group of {@code ldfi mesh} commands. */
@Command(
        name = "mesh",
        description = "Import, check or generate a mesh, or run its services over sockets.",
        subcommands = {
            ImportCommand.class,
            CheckCommand.class,
            GenerateCommand.class,
            ServeCommand.class,
            WriteServicesCommand.class,
            HostCommand.class,
            RegisterHostsCommand.class
        })
public final class MeshCommand {}
