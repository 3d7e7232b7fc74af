package io.rangelog.kafka;

import io.rangelog.client.ClientConfig;
import io.rangelog.runtime.HostAndPort;
import io.rangelog.runtime.MemoryBudgets;
import io.rangelog.runtime.netty.TlsContext;
import java.net.InetSocketAddress;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a listener.
 *
 * @param brokerAddress the native address that this broker advertises
 * @param portOffset what every broker adds to its advertised port to get its Kafka port
 * @param clientConfigFactory takes a token, which is empty in a cluster without tokens
 */
public record KafkaServerConfig(
    InetSocketAddress listenAddress,
    int brokerId,
    HostAndPort brokerAddress,
    int portOffset,
    @Nullable TlsContext tls,
    MemoryBudgets memory,
    Function<String, ClientConfig.Builder> clientConfigFactory) {}
