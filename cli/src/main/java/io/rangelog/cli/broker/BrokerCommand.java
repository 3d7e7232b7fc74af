package io.rangelog.cli.broker;

import picocli.CommandLine.Command;

/** {@code rangelog broker}. */
@Command(name = "broker", description = "Runs a broker.", subcommands = RunCommand.class)
public final class BrokerCommand {}
