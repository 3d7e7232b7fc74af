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
  <artifactId>rangelog-example-billing</artifactId>
  <description>Adds charges to account totals in PostgreSQL, exactly once.</description>

  <properties>
    <main.class>io.rangelog.examples.billing.BillingWorker</main.class>
  </properties>

  <dependencies>
    <dependency>
      <groupId>com.zaxxer</groupId>
      <artifactId>HikariCP</artifactId>
      <version>7.1.0</version>
    </dependency>
    <dependency>
      <groupId>org.postgresql</groupId>
      <artifactId>postgresql</artifactId>
      <version>42.7.15</version>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>io.rangelog</groupId>
      <artifactId>rangelog-examples-test-support</artifactId>
    </dependency>
  </dependencies>

  <build>
    <finalName>billing</finalName>
  </build>
</project>
