<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.rangelog</groupId>
    <artifactId>rangelog-examples</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>rangelog-example-scanner-gateway</artifactId>
  <description>Produces parcel scans from a local outbox, exactly once.</description>

  <properties>
    <main.class>io.rangelog.examples.scanner.ScannerGateway</main.class>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.xerial</groupId>
      <artifactId>sqlite-jdbc</artifactId>
      <version>3.53.4.0</version>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>io.rangelog</groupId>
      <artifactId>rangelog-examples-test-support</artifactId>
    </dependency>
  </dependencies>

  <build>
    <finalName>scanner-gateway</finalName>
  </build>
</project>
