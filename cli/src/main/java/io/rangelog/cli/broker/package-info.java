/** The commands that run and administer a broker, and their options. */
package io.rangelog.cli.broker;
