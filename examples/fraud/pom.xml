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
  <artifactId>rangelog-example-fraud</artifactId>
  <description>Joins scans with routes, and writes alerts exactly once.</description>

  <properties>
    <main.class>io.rangelog.examples.fraud.FraudWorker</main.class>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.rangelog</groupId>
      <artifactId>rangelog-examples-test-support</artifactId>
    </dependency>
  </dependencies>

  <build>
    <finalName>fraud</finalName>
  </build>
</project>
