<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.rangelog</groupId>
    <artifactId>rangelog-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>rangelog-server</artifactId>
  <description>A broker process with its listeners and metrics.</description>

  <dependencies>
    <dependency>
      <groupId>io.rangelog</groupId>
      <artifactId>rangelog-broker</artifactId>
    </dependency>
    <dependency>
      <groupId>io.rangelog</groupId>
      <artifactId>rangelog-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.rangelog</groupId>
      <artifactId>rangelog-gateway</artifactId>
    </dependency>
    <dependency>
      <groupId>io.rangelog</groupId>
      <artifactId>rangelog-kafka</artifactId>
    </dependency>
    <dependency>
      <groupId>io.rangelog</groupId>
      <artifactId>rangelog-simulated-runtime</artifactId>
    </dependency>
    <!-- BoringSSL. Where it does not load, TLS falls back to the JDK's implementation. -->
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-tcnative-boringssl-static</artifactId>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-exposition-textformats</artifactId>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-instrumentation-jvm</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
    </dependency>
  </dependencies>
</project>
