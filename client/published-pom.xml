<?xml version="1.0" encoding="UTF-8"?>
<!-- The POM of the installed client jar, which contains its other dependencies. See pom.xml. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.rangelog</groupId>
    <artifactId>rangelog-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>rangelog-client</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <!-- The native methods of these two prevent relocation. -->
    <dependency>
      <groupId>at.yawk.lz4</groupId>
      <artifactId>lz4-java</artifactId>
    </dependency>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
    </dependency>
  </dependencies>
</project>
