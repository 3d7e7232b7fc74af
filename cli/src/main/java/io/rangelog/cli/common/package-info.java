/** What all commands share: standard streams, value formats, client options and logging. */
package io.rangelog.cli.common;
