/** The operator commands for clusters and topics. They are the only ones that show ranges. */
package io.rangelog.cli.admin;
